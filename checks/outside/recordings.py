"""A story of the record of the day: a file for each transmission, and the communications log."""

import csv
import json
import subprocess
import time
from pathlib import Path

from network import Network
from office import Office
from record import Json
from scene import Scene
from unattended import save_tone

TOPIC = "record"
SPELT = "Straße Nord"
"""A channel whose upper case is longer, and which has a space."""


def probe(file: Path) -> Json:
    line = ["ffprobe", "-v", "error", "-show_streams", "-of", "json", str(file)]
    return dict(json.loads(subprocess.check_output(line))["streams"][0])


def record_of_the_day(scene: Scene) -> None:
    """Messages of 1 to 4 s are said. The recorder is cut off for the second, and dies after the third."""
    office = Office(scene)
    office.desk.command("org", "channels", SPELT)
    everybody = office.enrol([scene.peer(name) for name in ("medic", "recorder", "voter")], SPELT)
    speaker, recorder, voter = everybody
    folder = scene.folder / "recordings"
    speaker.audio = recorder.audio = voter.audio = "voice"
    recorder.options = ["--record", str(folder)]
    voter.options = ["--speaker", str(scene.folder / "all.wav")]

    def knows_the_speaker() -> bool:
        return any("MEDIC-1" in json.dumps(call["verified"]) for call in recorder.status_of_calls())

    def say(seconds: int, seats: int) -> None:
        time.sleep(1.5)
        scene.soon(
            "progress", "the list follows who is there", lambda: len(speaker.seated) == seats
        )
        tone = str(save_tone(scene.folder / "message.wav", seconds))
        replies = [speaker.command(verb, tone, "--call", SPELT) for verb in ("text", "say")]
        text = "a command takes a channel as the roster spells it"
        scene.claim(TOPIC, text, not any(reply.status for reply in replies), replies)

    with Network(scene, everybody, [], tapped=False) as network:
        for peer in everybody:
            peer.start("join", SPELT, "--no-page")
        # A file has a callsign only once its speaker's card has been checked.
        scene.soon("progress", "cards are checked", knows_the_speaker)
        say(1, 3)
        time.sleep(0.5)
        network.split([recorder])
        say(2, 2)
        network.heal()
        say(3, 3)
        recorder.start("join", SPELT)
        say(4, 3)
        for peer in everybody:
            time.sleep(1)
            peer.hang_up()
            scene.exits("commands", "Ctrl-C ends a peer within 3 s", peer, 0, limit=3.5)

    files = [probe(file) for file in sorted(folder.rglob("*.opus"))]
    lengths = [float(file["duration"]) for file in files]
    wanted = (1, 1.6), (2, 3.6), (4, 4.6)
    held = len(lengths) == 3 and all(a <= s < b for s, (a, b) in zip(lengths, wanted))
    scene.claim(TOPIC, "each transmission is a file, and a crash loses under 1 s", held, lengths)
    tags = {(file["tags"]["CALLSIGN"], file["tags"]["DEVICE"]) for file in files}
    scene.claim(TOPIC, "a file names its speaker", tags == {("MEDIC-1", speaker.device)}, tags)

    homes = (str(peer.home) for peer in everybody)
    form = voter.command("ics309", *homes, "--call", SPELT, form=("--csv",))
    rows = list(csv.DictReader(form.out.splitlines()))
    listed = [row["seconds"] and round(float(row["seconds"]) - 0.3) for row in rows]
    held = listed == ["", 1, "", 2, "", 3, "", 4]
    scene.claim(TOPIC, "the form lists each text and talk once, in order", held, rows)
