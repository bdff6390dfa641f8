"""The check across several hosts. Each plays its own part. See README.md here."""

import argparse
import signal
import socket
import sys
import threading
import time
from pathlib import Path

from channels import back_up, revive
from joint import JOINT_JUDGES, merge
from judges import minority_changes_nothing, minority_starts_nothing, the_barred_hear_nothing
from logbook import read_logs
from office import CHANNEL, Office, callsign
from peer import Peer
from running import BUILT
from scene import Scene
from schedule import cast, schedule
from stalls import watching, watching_paths
from verdict import EVERYWHERE, verdict

LATE_S = 1.0
"""A step that is overdue by more than this fell into a power loss."""


class Host:
    """The people of one host. Each has a port of its own, by its place in the cast."""

    def __init__(self, scene: Scene, options: argparse.Namespace, life: int) -> None:
        self.scene = scene
        self.office = Office(scene, f"office{options.index}-{life}", str(options.organisation))
        hosts = [socket.gethostbyname(host) for host in options.hosts]
        places = enumerate(cast(len(hosts)).items(), options.port + 1)
        addresses = {name: f"{hosts[host]}:{port}" for port, (name, host) in places}
        everybody = {name: scene.peer(name) for name in addresses}
        self.office.print_cards(
            [
                f"{name},{callsign(peer)},{'' if name.startswith('call') else CHANNEL}"
                for name, peer in everybody.items()
            ]
        )
        self.notice = self.office.revoke(everybody["tablet"])
        self.people = {n: p for n, p in everybody.items() if cast(len(hosts))[n] == options.index}
        scene.peers = list(self.people.values())
        known = [addresses["callee"], *list(addresses.values())[: min(2 * len(hosts), 15)]]
        for name, peer in self.people.items():
            peer.listen = addresses[name]
            peer.options = ["--no-discovery", *(f"--via={a}" for a in known if a != peer.listen)]
            if life == 0:
                peer.command("init", self.office.card(peer))

    def resume(self) -> None:
        for name, peer in self.people.items():
            if name.startswith("member") or name == "callee":
                self.do(peer, "up" if name == "callee" else "intact")

    def do(self, peer: Peer, step: str) -> None:
        match step:
            case "intact" | "old" | "wiped":
                peer.kill()
                revive(self.office, peer, step)
            case "kill" | "stop" | "cont" | "hang_up":
                getattr(peer, step)()
            case "kill_if_leader" if peer.last("view").get("leader") == peer.name:
                peer.kill()
            case "start_if_dead" if peer.status == -signal.SIGKILL:
                self.do(peer, "intact")
            case "back_up":
                back_up(self.scene, peer)
            case "notice":
                self.scene.record.add("tablet", "expelling")
                peer.command("notice", self.notice)
            case "up":
                peer.start("up")
            case "ring":
                peer.start("ring", "callee-1")
            case "answer":
                self.scene.record.add(peer.name, "answering")
                peer.command("answer")
            case "muting":
                self.scene.record.add(peer.name, "muting")


def play(options: argparse.Namespace) -> int:
    """Started again with the same `--out`, as after a power loss, it goes on from the present."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    options.out.mkdir(parents=True, exist_ok=True)
    life = len(list(options.out.glob(f"host{options.index}-*.jsonl")))
    if life == 0 and options.start < time.time():
        sys.exit("--start has passed")
    scene = Scene(options.muster.resolve(), options.out.resolve(), options.seed)
    scene.homes = (options.homes or options.out).resolve()
    scene.homes.mkdir(parents=True, exist_ok=True)
    plan = {name: vars(options)[name] for name in ("hosts", "seed", "start", "seconds")}
    scene.record.add("", "host", {"index": options.index, "life": life, "plan": plan})
    file = options.out / f"host{options.index}-{life}.jsonl"
    offset, done = time.time() - time.monotonic(), threading.Event()

    def keep_saving() -> None:
        while not done.wait(0.01):
            scene.record.save(file, offset)

    def until(at_s: float) -> bool:
        early: float = options.start + at_s - offset - time.monotonic()
        time.sleep(max(early, 0))
        return early > -LATE_S

    probes = [(socket.gethostbyname(host), options.port) for host in options.hosts]
    threading.Thread(target=keep_saving).start()
    try:
        with watching(scene), watching_paths(scene, probes, options.index):
            host = Host(scene, options, life)
            if life:
                host.resume()
            for at_s, who, step in schedule(options.seed, len(options.hosts), options.seconds):
                if who in host.people and (until(at_s) or life == 0):
                    host.do(host.people[who], step)
            until(options.seconds)
            scene.close()
            read_logs(scene)
            scene.record.add("", "finished", {"index": options.index})
    finally:
        scene.close()
        done.set()
        scene.record.save(file, offset)
    return 0


def judge(options: argparse.Namespace) -> int:
    history = merge(options.folder, options.faults)
    rules = EVERYWHERE | JOINT_JUDGES
    of_splits = {minority_changes_nothing, minority_starts_nothing}
    proven = set(rules) - {the_barred_hear_nothing} - (set() if history.all("split") else of_splits)
    return verdict({"hosts": history}, rules, proven)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    playing = commands.add_parser("play", help="play this host's part")
    playing.set_defaults(run=play)
    add = playing.add_argument
    add("--hosts", required=True, type=lambda text: text.split(","), help="two or more: A,B,C")
    add("--index", required=True, type=int, help="this host's place in that list, from 0")
    add("--start", required=True, type=float, help="Unix time, the same on each host")
    add("--organisation", required=True, type=Path, help="from `muster org backup`")
    add("--out", required=True, type=Path, help="for the record, on a disk that survives")
    add("--homes", type=Path, help="for the homes, on the disk under test; default --out")
    add("--muster", type=Path, default=BUILT, help="the program to check")
    add("--seed", type=int, default=1)
    add("--seconds", type=float, default=180)
    add("--port", type=int, default=7000, help="the first of about 7 UDP ports for each host")
    judging = commands.add_parser("judge", help="judge the hosts' records together")
    judging.set_defaults(run=judge)
    judging.add_argument("folder", type=Path, help="holds each host's --out, at any depth")
    judging.add_argument("--faults", type=Path, help="what was done from outside")
    options = parser.parse_args()
    return int(options.run(options))


if __name__ == "__main__":
    sys.exit(main())
