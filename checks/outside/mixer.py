"""A story of how a dispatcher's page plays two channels, before and after a crash."""

import time

from browser import Page, driver, levels, own_page
from network import Network
from office import CHANNEL, Office
from presses import BOTH, OTHER, TOPIC
from scene import Scene
from unattended import save_tone

PITCHES = {CHANNEL: 500, OTHER: 1250}
SILENT = -35.0
"""In dB below the chosen channel at full volume, like every level here."""


def mixer_after_a_crash(scene: Scene) -> None:
    """Each channel has a steady tone. The peer is killed as soon as each setting is confirmed."""
    office = Office(scene)
    desk, *voters = office.enrol([scene.peer(n) for n in ("desk", "voter0", "voter1")], BOTH)
    talkers = [office.enrol([scene.peer(f"talker{n}")], on)[0] for n, on in enumerate(PITCHES)]
    with Network(scene, [desk, *voters, *talkers], [], tapped=False), driver() as chromium:
        for peer in (desk, *voters):
            peer.audio = "voice" if peer is desk else "none"
            peer.start("up", "--no-page")
        for talker, (channel, hertz) in zip(talkers, PITCHES.items()):
            tone = save_tone(scene.folder / f"{hertz}.wav", 120, hertz)
            talker.audio = "voice"
            talker.start("join", channel, "--no-page", "--mic", str(tone))
        scene.soon("progress", "a call forms", lambda: all(len(t.seated) == 4 for t in talkers))
        page = own_page(scene, chromium, desk)
        page.locator("#channels button", has_text=CHANNEL).press("Enter")
        time.sleep(3)
        full = levels(page, PITCHES[CHANNEL])[0]

        def sounds(text: str, wanted: list[float], listeners: int) -> None:
            def fits() -> bool:
                is_counted = talkers[1].status_of_calls()[0]["heard_by"] == listeners
                return is_counted and all(abs(a - b) < 2 for a, b in zip(heard(page, full), wanted))

            if not scene.soon(TOPIC, text, fits):
                scene.figure(text, heard(page, full))

        sounds("talk on the chosen channel lowers the other", [0, 0, -12, -12], 1)
        for words, wanted, listeners in (
            (["--volume", "80", "--ear", "left"], [0, 0, -18, SILENT], 1),
            (["--mute"], [0, 0, SILENT, SILENT], 0),
            (["--unmute", "--ear", "right"], [0, 0, SILENT, -18], 1),
        ):
            desk.command("listen", OTHER, *words)
            desk.start("up", "--no-page")
            time.sleep(1)
            sounds(f"`listen {' '.join(words)}` outlasts a crash", wanted, listeners)


def heard(page: Page, full: float) -> list[float]:
    """Each channel on the left and the right."""
    return [max(dB - full, SILENT) for hertz in PITCHES.values() for dB in levels(page, hertz)]
