#!/usr/bin/env python3
"""What a device costs at rest and while it listens: its share of a core, and its wakes a second.

Real peers are on loopback, and their sound card is ALSA's null device. In `talking` all
send test frames, which compares hosts without a codec.
"""

import argparse
import time
from pathlib import Path
from statistics import median

from rig import Device, Rig, need, rig

CARD = "pcm.null { type null }\npcm.default { type null }\n"
Cost = dict[str, tuple[float, float]]


def spent(device: Device) -> Cost:
    """Each thread's seconds on a core, and how often it has been put on one."""
    found = {}
    for thread in Path(f"/proc/{device.peer.pid}/task").iterdir():
        nanoseconds, _, turns = map(int, (thread / "schedstat").read_text().split())
        name = (thread / "comm").read_text().strip()
        found[f"{name}:{thread.name}"] = (nanoseconds / 1e9, float(turns))
    return found


def measure(case: str, devices: list[Device], seconds: float, threads: bool) -> None:
    time.sleep(6)
    before = [spent(device) for device in devices]
    time.sleep(seconds)
    rows = []
    for device, old in zip(devices, before):
        cost = {
            name: (100 * (cpu - old[name][0]) / seconds, (wakes - old[name][1]) / seconds)
            for name, (cpu, wakes) in spent(device).items()
            if name in old
        }
        rows.append((sum(it[0] for it in cost.values()), sum(it[1] for it in cost.values())))
        if threads:
            print(" ", *(f"{name} {a:.3f}% {b:.1f};" for name, (a, b) in cost.items() if b))
    cpu, wakes = zip(*rows)
    print(
        f"{case}: {median(cpu):.2f}% ({min(cpu):.2f} to {max(cpu):.2f}), "
        f"{median(wakes):.0f} wakes ({min(wakes):.0f} to {max(wakes):.0f})",
        flush=True,
    )


def team(site: Rig, muster: str, count: int, peers: int) -> list[Device]:
    channels = [f"CH-{chr(65 + at) * 3}" for at in range(count)]
    rows = "".join(f"P{at},C{at},{';'.join(channels)}\n" for at in range(peers))
    (site.folder / "roster.csv").write_text("name,callsign,channels\n" + rows)
    office = Device(site, [muster], "Office")
    office.ask("org", "create", "Relief")
    office.ask("org", "enrol", "--roster=roster.csv", "--out=cards")
    devices, via = [Device(site, [muster], f"P{at}") for at in range(peers)], list[str]()
    for at, device in enumerate(devices):
        device.ask("init", f"cards/C{at}.card")
        device.start("up", *via)
        via = via or ["--via", need("a peer starts", device.address)]

    def is_whole(device: Device) -> bool:
        return [len(it["in_touch"]) for it in device.ask("status").get("calls", [])] == [
            peers
        ] * count

    need("the channels form", lambda: all(map(is_whole, devices)), 60)
    return devices


def talkers(site: Rig, muster: str, peers: int) -> list[Device]:
    devices = [Device(site, [muster], f"P{at}") for at in range(peers)]
    devices[0].start("call", "--audio=synthetic")
    ticket = need("a call starts", lambda: devices[0].ask("invite").get("ticket"))
    for device in devices[1:]:
        device.start("join", ticket, "--audio=synthetic")
    need("all are heard", lambda: all(it.is_with(peers) and it.gets_frames() for it in devices))
    return devices


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("muster")
    parser.add_argument("cases", nargs="+", choices=["one", "sixteen", "listening", "talking"])
    parser.add_argument("--peers", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--threads", action="store_true", help="show each thread too")
    parser.add_argument("--pulse", action="store_true", help="play to a private PulseAudio")
    args = parser.parse_args()
    for case in args.cases:
        with rig() as site:
            if args.pulse:
                site.serve_sound([])
            else:
                (site.folder / "card").write_text(CARD)
                site.env["ALSA_CONFIG_PATH"] = str(site.folder / "card")
            if case == "talking":
                devices = talkers(site, args.muster, args.peers)
            else:
                devices = team(site, args.muster, 16 if case == "sixteen" else 1, args.peers)
            if case == "listening":
                words = "The north bridge is closed, so go round by the mill road. " * 20
                site.spawn("espeak-ng", "-w", "speech.wav", words).wait()
                devices.pop().spawn("say", "speech.wav")
            measure(case, devices, args.seconds, args.threads)


if __name__ == "__main__":
    main()
