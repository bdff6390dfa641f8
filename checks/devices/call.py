#!/usr/bin/env python3
"""Puts another build of Muster in calls with this machine's, on loopback."""

import argparse
import os
import time
import urllib.request
from collections.abc import Sequence

from rig import RATE, Device, Rig, need, rig


def speech_kill_and_return(site: Rig, linux: Device, other: Device) -> None:
    def sound(hertz: int, heard: str) -> list[str]:
        return [f"--mic={site.tone(hertz)}", f"--speaker={heard}", f"--rate={RATE}"]

    linux.start("call", *sound(450, "by-linux.wav"))
    ticket = need("Linux starts a call", lambda: linux.ask("invite").get("ticket"))
    # Or the kill would freeze the call.
    Device(site, linux.program, "Third").start("join", ticket, "--audio=none")
    other.start("join", ticket, *sound(700, "by-other.wav"))
    need("both are on the air", lambda: linux.is_with(3) and other.is_with(3))
    need("Linux hears it", lambda: site.seconds_of(700, "by-linux.wav") > 2)
    need("it hears Linux", lambda: site.seconds_of(450, "by-other.wav") > 2)
    second = other.ask("call", "--mic=700.wav", "--listen=127.0.0.1:0")
    need("a second peer on its home is refused", lambda: second["reason"] == "home_in_use", 0)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        other.ask("page")["address"]
    ) as page:
        need("it serves its page", lambda: b"<title>Muster" in page.read(), 0)

    other.peer.kill()
    need("Linux misses it", lambda: not linux.gets_frames())
    other.start("join", "--audio=synthetic")
    need("it returns with no ticket", lambda: other.is_with(3) and linux.gets_frames())
    need("its disk takes the record", lambda: other.call()["writable"], 0)
    for _ in range(2):
        talk = other.spawn("talk")
        need("`talk` is heard", lambda: microphone(other) and linux.gets_frames())
        talk.kill()
        need("a `talk` that dies closes the microphone", lambda: not linux.gets_frames(), 5)
        (site.folder / f"{other.name}.log").write_text("")
    other.ask("leave")
    need("it hangs up", lambda: other.peer.poll() == 0)
    need("its log opens", lambda: other.spawn("log").wait() == 0, 0)


def microphone(device: Device) -> bool:
    return '"open":true' in (device.rig.folder / f"{device.name}.log").read_text()


def paperwork(site: Rig, program: Sequence[str]) -> None:
    office, device = Device(site, program, "Office"), Device(site, program, "Ada")
    (site.folder / "roster.csv").write_text("name,callsign,channels\nAda,A1,OPS\n")

    def works(who: Device, *words: str) -> None:
        need(f"`{words[0]} {words[1]}` works", lambda: who.spawn(*words).wait() == 0, 0)

    works(office, "org", "create", "Relief")
    works(office, "org", "enrol", "--roster=roster.csv", "--out=cards")
    works(device, "init", "cards/A1.card")


def sound_devices(site: Rig, linux: Device, other: Device, within: Sequence[str]) -> None:
    linux.start("call", "--speaker=by-linux.wav", f"--rate={RATE}")
    ticket = need("Linux starts a call", lambda: linux.ask("invite").get("ticket"))
    site.serve_sound(within)
    with open(site.folder / "ear.raw", "wb") as ear:
        pcm = [f"--rate={RATE}", "--channels=1", "--latency-msec=20"]
        site.spawn(*within, "parec", "--device=ear.monitor", *pcm, out=ear)
    # An idle sink works two seconds ahead, and plays nothing until those are over.
    need("the loudspeaker is recorded", lambda: site.samples("ear.raw"))
    other.start("join", ticket)
    need("both are on the air", lambda: linux.is_with(2))
    need("its loudspeaker sounds the tone for that", lambda: any(site.samples("ear.raw")))
    # By then both devices have stopped, and so must start for the first word.
    time.sleep(5)
    linux.ask("say", site.tone(450, 3))
    need("it plays all that Linux says", lambda: site.seconds_of(450, "ear.raw") > 2.8, 10)
    site.spawn(*within, "paplay", "--device=mouth", "--latency-msec=20", site.tone(700))
    other.spawn("talk")
    need("Linux hears its microphone", lambda: site.seconds_of(700, "by-linux.wav") > 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sound-server", metavar="RUNNER", help="what runs PulseAudio's programs")
    parser.add_argument("linux", help="this machine's program")
    parser.add_argument("other", nargs="+", help="the command that runs the other build")
    args = parser.parse_args()

    def pair(site: Rig) -> tuple[Device, Device]:
        return Device(site, [args.linux], "Linux"), Device(site, args.other, "Other")

    with rig() as site:
        speech_kill_and_return(site, *pair(site))
        paperwork(site, args.other)
    if args.sound_server:
        with rig() as site:
            sound_devices(site, *pair(site), [os.path.abspath(args.sound_server)])


if __name__ == "__main__":
    main()
