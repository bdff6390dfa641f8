"""Changes of routes, addresses, NATs, packet sizes and firewalls in random order, under a live call."""

import itertools
import time
from collections.abc import Callable

from network import ip
from scene import Scene
from ways import UPLINKS, Outpost, comes_back, may_part

BLOCKS = ("no_udp", "only_tls")


class Wanderer(Outpost):
    """After each change at least one of Ben's uplinks works."""

    def __init__(self, scene: Scene) -> None:
        self.dice = scene.random
        super().__init__(scene, self.dice.choice((4, 6)), is_seated=self.dice.random() < 0.5)
        self.serial = itertools.count(10)
        self.plug_in(metric=self.dice.choice((100, 900)))

    def pick(self) -> tuple[int, int]:
        """One uplink, and the other."""
        one, other = self.dice.sample(UPLINKS, 2)
        return one, other

    def renumber(self, name: str, card: str, lan: int) -> None:
        """The old address goes, and with it a NAT's mappings or a host's routes."""
        address = self.address(lan, next(self.serial))
        nodad = "nodad" * (self.version == 6)
        ip(name, [f"addr flush dev {card} scope global", f"addr add {address} dev {card} {nodad}"])

    def restore_route(self, nat: int) -> None:
        ip("ben", [f"route replace default via {self.ip(nat, 1)} metric {self.metrics[nat]}"])


def route_moves(world: Wanderer) -> None:
    nat = max(UPLINKS, key=world.metrics.__getitem__)
    world.route(nat, min(world.metrics.values()) - 1)


def uplink_fails(world: Wanderer) -> None:
    one, other = world.pick()
    world.fault(one, world.dice.choice(("dead", "mute", "deaf")))
    world.fault(other, "none")


def udp_is_blocked(world: Wanderer) -> None:
    """The only uplink that works is left with TCP."""
    one, other = world.pick()
    world.fault(one, world.dice.choice(BLOCKS))
    world.fault(other, world.dice.choice(("dead", *BLOCKS)))


def far_udp_comes_or_goes(world: Wanderer) -> None:
    may_part(world.scene, world.post)
    world.fault(1, world.dice.choice(("none", *BLOCKS)))


def packets_shrink(world: Wanderer) -> None:
    world.fault(world.pick()[0], "narrow")


def router_restarts(world: Wanderer) -> None:
    one, other = world.pick()
    world.fault(other, "dead")
    world.restart_router(one)


def new_public_address(world: Wanderer) -> None:
    may_part(world.scene, world.post)
    nat = world.dice.choice((1, *UPLINKS))
    world.renumber(f"nat{nat}", "eth0", 0)
    world.route_to_post(nat)


def new_own_address(world: Wanderer) -> None:
    nat, _ = world.pick()
    world.renumber("ben", f"eth{nat - 2}", nat)
    world.restore_route(nat)


def cable_is_replugged(world: Wanderer) -> None:
    nat, _ = world.pick()
    ip("ben", [f"link set eth{nat - 2} down"])
    time.sleep(world.dice.uniform(0, 2))
    ip("ben", [f"link set eth{nat - 2} up"])
    world.renumber("ben", f"eth{nat - 2}", nat)
    world.restore_route(nat)


def outage(world: Wanderer) -> None:
    for nat in UPLINKS:
        world.fault(nat, "dead")
    time.sleep(world.dice.uniform(1, 5))
    world.fault(world.pick()[0], "none")


def post_restarts(world: Wanderer) -> None:
    world.post.kill()
    time.sleep(world.dice.uniform(0, 3))
    world.start_post()


CHANGES: list[Callable[[Wanderer], None]] = [
    route_moves,
    uplink_fails,
    uplink_fails,
    udp_is_blocked,
    udp_is_blocked,
    far_udp_comes_or_goes,
    packets_shrink,
    router_restarts,
    new_public_address,
    new_own_address,
    cable_is_replugged,
    outage,
    post_restarts,
]


def wandering(scene: Scene) -> None:
    """Ben meets eight changes, and everybody must be back on the air after each."""
    world = Wanderer(scene)
    for change in scene.random.choices(CHANGES, k=8):
        with comes_back(scene, f"after `{change.__name__}`", world.ben, world.team, within_s=5):
            change(world)
