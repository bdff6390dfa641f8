"""Stories of a dispatcher's talk button, on the page, a pedal and a handset, through faults.

The microphone always has the scale, so each note that anybody plays tells when it was captured.
"""

import os
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple
from urllib.parse import urlparse

from browser import Page, browse, driver, own_page
from channels import back_up, spoil
from network import Network
from office import CHANNEL, Office
from scene import Scene
from sound import NOTE_S, Ear

TOPIC = "page"
OTHER = "SAR-1"
BOTH = f"{CHANNEL};{OTHER}"
LAG_S = 0.15
"""From the check's deed until the browser has acted on it, and from its oscillator to its capture."""
OWN_DEVICES = "for it in null urandom; do touch $0/$it; mount --bind /dev/$it $0/$it; done"
OWN_DEVICES += '; mount --rbind $0 /dev; exec "$@"'


class Press(NamedTuple):
    channels: set[str]
    down: float
    up: float


class Desk:
    """A laptop that is up on two channels, each of which has a listener and two who keep a majority."""

    def __init__(self, scene: Scene) -> None:
        self.scene = scene
        self.office = office = Office(scene)
        self.laptop, *self.voters = office.enrol(
            [scene.peer(name) for name in ("laptop", "voter0", "voter1")], BOTH
        )
        self.listeners = {
            channel: office.enrol([scene.peer(name)], channel)[0]
            for channel, name in ((CHANNEL, "medic"), (OTHER, "searcher"))
        }
        self.phone = scene.peer("phone")
        hosts = [self.laptop, self.phone, *self.voters, *self.listeners.values()]
        self.network = Network(scene, hosts, [], tapped=False)
        self.ears: dict[str, Ear] = {}
        self.page: Page = None
        self.push: Callable[[bool], None] = self._push_on_the_page
        self.chosen: set[str] = set()
        self.presses: list[Press] = []

    def start(self) -> None:
        for voter in self.voters:
            voter.audio = "none"
            voter.start("up")
        self.ears = {name: Ear(peer, "join", name) for name, peer in self.listeners.items()}
        self.laptop.audio = "voice"
        self.restart()
        self.settle(4)

    def restart(self, disk: str = "intact") -> None:
        self.laptop.kill()
        spoil(self.office, self.laptop, disk)
        self.laptop.start("up", "--no-page", disk=disk)

    def settle(self, size: int) -> None:
        def is_whole() -> bool:
            calls = [c for p in self.listeners.values() for c in p.status_of_calls()]
            calls += self.laptop.status_of_calls()
            live = [c for c in calls if c["phase"] == "live" and len(c["members"]) == size]
            return len(live) == 4

        self.scene.soon("progress", "both channels are whole", is_whole)

    def choose(self, channel: str) -> None:
        time.sleep(1)
        self.page.locator("#channels button", has_text=channel).click()
        self.page.locator("#talk", has_text=channel).wait_for()
        self.chosen = {channel}

    def _push_on_the_page(self, down: bool) -> None:
        (self.page.mouse.down if down else self.page.mouse.up)()

    @contextmanager
    def pressing(self) -> Iterator[None]:
        self.page.locator("#talk:enabled", has_text="Hold to talk").hover()
        self.page.locator("#trouble").wait_for(state="hidden")
        down = time.monotonic()
        self.push(True)
        yield
        self.push(False)
        self.presses.append(Press(self.chosen, down, time.monotonic()))
        data = {"channels": sorted(self.chosen), "seconds": time.monotonic() - down}
        for speaker in (self.laptop, self.phone):
            self.scene.record.add(speaker.name, "muting", data)

    def is_heard(self, when: str) -> None:
        with self.pressing():
            time.sleep(1.5)
        time.sleep(0.7)
        channels, down, up = self.presses[-1]
        for channel in channels:
            spoken = (note.spoken for note in self.ears[channel].notes)
            notes = sorted({int((at - down) / NOTE_S) for at in spoken if down < at < up})
            text = f"a press is heard {when}"
            self.scene.claim(TOPIC, text, len(notes) >= 10, f"of 15 notes on {channel}: {notes}")

    def judge(self) -> None:
        for channel, ear in self.ears.items():
            spans = [press for press in self.presses if channel in press.channels]
            strays = {
                round(note.spoken - self.scene.record.entries[0].at, 1)
                for note in ear.notes
                if not any(p.down - NOTE_S - LAG_S < note.spoken < p.up + LAG_S for p in spans)
            }
            text = "a channel hears only what was captured during a press on it"
            self.scene.claim("secrecy", text, bool(ear.notes) and not strays, sorted(strays))


def let_go_in_a_stall(desk: Desk) -> None:
    with desk.pressing():
        time.sleep(0.5)
        desk.laptop.stop()
        time.sleep(desk.scene.random.uniform(0, 0.5))
    time.sleep(desk.scene.random.uniform(0.5, 3))
    desk.laptop.cont()


def let_go_in_a_dead_spot(desk: Desk) -> None:
    with desk.pressing():
        time.sleep(0.5)
        desk.network.split([desk.laptop])
        time.sleep(0.5)
    time.sleep(desk.scene.random.uniform(0.5, 3))
    desk.network.heal()


def crash_in_a_press(desk: Desk) -> None:
    with desk.pressing():
        time.sleep(0.5)
        desk.laptop.kill()
    desk.restart()


def through(desk: Desk, faults: list[Callable[[Desk], None]], size: int = 4) -> None:
    """Before each fault the other channel is chosen, and after it the button must still be there."""
    for n, fault in enumerate(desk.scene.random.sample(faults, len(faults))):
        desk.choose((OTHER, CHANNEL)[n % 2])
        desk.is_heard("on the chosen channel")
        desk.scene.record.add("", "round", {"name": fault.__name__})
        fault(desk)
        time.sleep(2)
        desk.settle(size)
        desk.is_heard(f"after `{fault.__name__}`")


FAULTS = [let_go_in_a_stall, let_go_in_a_dead_spot, crash_in_a_press]


def page_presses(scene: Scene) -> None:
    """The peer of an open page is stopped, cut off and killed in mid-press, and given an old disk."""

    def crash_on_both(desk: Desk) -> None:
        one = desk.chosen
        for target in ("#mix", "#mixer .all", "#mixer .close"):
            time.sleep(1)
            desk.page.click(target)
        desk.chosen = {CHANNEL, OTHER}
        desk.is_heard("on each of two channels")
        desk.restart()
        desk.chosen = one

    desk = Desk(scene)
    with desk.network, driver() as chromium:
        desk.start()
        desk.page = own_page(scene, chromium, desk.laptop)
        back_up(scene, desk.laptop)
        through(desk, [*FAULTS, crash_on_both])
        desk.restart("old")
        desk.settle(4)
        desk.choose(OTHER)
        desk.is_heard("after a restart on an old disk")
        desk.judge()


def pedal_presses(scene: Scene) -> None:
    """The same with a pedal, which is a pipe in the peer's own /dev. It is also unplugged."""
    desk, devices = Desk(scene), scene.folder / "dev"
    pedal = devices / "input/event0"
    pedal.parent.mkdir(parents=True)
    os.mkfifo(pedal)
    plug = [os.open(pedal, os.O_RDWR)]

    def push(down: bool) -> None:
        os.write(plug[0], struct.pack("llHHi", 0, 0, 1, 30, down))

    def unplugged_in_a_press(desk: Desk) -> None:
        with desk.pressing():
            time.sleep(0.5)
            desk.push = lambda _: os.close(plug.pop())
        time.sleep(2)
        plug.append(os.open(pedal, os.O_RDWR))
        desk.push = push

    with desk.network, driver() as chromium:
        own = ["unshare", "--mount", "sh", "-ec", OWN_DEVICES, str(devices)]
        desk.laptop.prefix = [*desk.laptop.prefix, *own]
        desk.start()
        desk.page = page = own_page(scene, chromium, desk.laptop)
        for target in ("#device", "[data-role=talk] .pick"):
            time.sleep(1)
            page.click(target)
        page.get_by_text("Press it now").wait_for()
        for down in (True, False):
            push(down)
        time.sleep(1)
        page.click("#settings .close")
        desk.push = push
        through(desk, [*FAULTS, unplugged_in_a_press])
        desk.judge()


def handset_presses(scene: Scene) -> None:
    """The same from a browser on another host, which also goes out of range in mid-press."""

    def out_of_range(desk: Desk) -> None:
        address = desk.phone.listen.split(":")[0]
        with desk.pressing():
            time.sleep(0.5)
            desk.network.filter("range", f"ip saddr {address} drop\nip daddr {address} drop")
        time.sleep(scene.random.uniform(0.5, 5))
        desk.network.filter("range", "")

    desk = Desk(scene)
    desk.office.print_cards([f"phone,PHONE-1,{BOTH}"])
    with desk.network, driver() as chromium:
        desk.start()
        laptops = own_page(scene, chromium, desk.laptop)
        laptops.press("#device", "Enter")
        laptops.get_by_label("Whose is it?").fill("phone")
        laptops.keyboard.press("Enter")
        address = laptops.inner_text("#pairing[open] .page .address")
        laptops.context.browser.close()
        name = f"--host-resolver-rules=MAP {urlparse(address).hostname} {desk.laptop.address[0]}"
        desk.page = page = browse(scene, chromium, desk.phone, address, name)
        page.get_by_role("button", name="Take a card").wait_for()
        page.set_input_files("#card .file", desk.office.card(desk.phone))
        desk.settle(5)
        holders = desk.listeners[CHANNEL].last("view")["holders"]
        text = "a handset has its own seat, and members are told who has its keys"
        scene.claim(TOPIC, text, len(holders) == 1 and desk.laptop.device not in holders, holders)
        scene.record.add(desk.phone.name, "handset", {"device": next(iter(holders))})
        through(desk, [*FAULTS, out_of_range], 5)
        desk.judge()
