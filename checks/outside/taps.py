"""Stories of taps on the page that must do what the person meant, or nothing."""

import time

from browser import driver, own_page
from network import Network
from notes import shows_alert
from office import CHANNEL
from presses import OTHER, TOPIC, Desk
from scene import PROGRESS_S, Scene, wait

QUESTION_AT = "([x, y]) => document.elementFromPoint(x, y).closest('.card')?.innerText ?? ''"


def taps_on_questions(scene: Scene) -> None:
    """Two knock. A Yes is aimed at one, and tapped at a random instant as the others deny that one."""
    person, *voters = members = [scene.peer(f"member{n}") for n in range(3)]
    guests = [scene.peer(f"guest-{letter}") for letter in "abcdefghijkl"]
    for peer in members + guests:
        peer.audio = "voice" if peer is person else "none"
    with Network(scene, members + guests, [], tapped=False), driver() as chromium:
        ticket = scene.found(person, "--ask", "--no-page")
        for count, voter in enumerate(voters, 1):
            voter.start("join", ticket)
            scene.vote("yes", voter, members[:count])
            scene.soon("votes", "a yes admits", lambda: person.last("poll")["carried"])
        page = own_page(scene, chromium, person)
        for n in range(0, len(guests), 2):
            pair = [guest.start("join", ticket) for guest in guests[n : n + 2]]
            meant, other = scene.random.sample(pair, 2)
            time.sleep(2)
            box = (
                page.locator("#questions .card", has_text=meant.name).locator(".yes").bounding_box()
            )
            spot = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
            for voter in voters if n else []:
                voter.command("vote", "no", meant.name)
            time.sleep(scene.random.uniform(0, 0.4))
            scene.figure("under the finger", page.evaluate(QUESTION_AT, spot).split("\n")[0])
            page.mouse.click(*spot)
            time.sleep(0.5)
            yeses = {poll.data["name"] for poll in person.seen("poll") if poll.data["mine"]}
            held = other.name not in yeses and (n > 0 or meant.name in yeses)
            scene.claim(TOPIC, "a Yes counts only for whom it was aimed at", held, yeses)
            for voter in voters:
                for guest in pair:
                    voter.command("vote", "no", guest.name)


def went_where_it_should(shown: set[str], in_touch: tuple[bool, bool]) -> bool:
    """To the chosen channel if a person there was in touch at the tap, and else to both.

    `in_touch` is from just before the tap and just after. If they differ, it cannot be known.
    """
    return shown in [{OTHER} if was else {OTHER, CHANNEL} for was in in_touch]


def urgent_and_end_of_shift(scene: Scene) -> None:
    """Urgent is tapped twice in a dead spot, and the peer crashes. Later the shift ends."""
    desk = Desk(scene)
    laptop, listeners = desk.laptop, desk.listeners

    def end_shift() -> None:
        """Confirms it, if the page asks."""
        for target in ("#device", "#settings .shift"):
            time.sleep(1)
            desk.page.locator(target).locator("visible=true").click()
        time.sleep(3)
        for button in desk.page.locator("#confirm button:has-text('End shift'):visible").all():
            button.click()
        time.sleep(2)
        desk.page.keyboard.press("Escape")

    def is_in_touch() -> bool:
        (call,) = (call for call in laptop.status_of_calls() if call["call_name"] == OTHER)
        return any(voter.name in call["in_touch"] for voter in desk.voters)

    def showing() -> set[str]:
        return {name for name, listener in listeners.items() if shows_alert(listener, laptop)}

    with desk.network, driver() as chromium:
        desk.start()
        desk.page = own_page(scene, chromium, laptop)
        desk.choose(OTHER)
        desk.network.split([laptop])
        time.sleep(scene.random.uniform(0, 3))
        before = is_in_touch()
        desk.page.click("#urgent", click_count=2, delay=scene.random.uniform(60, 130))
        scene.soon(TOPIC, "a double tap raises an alert", lambda: bool(laptop.last("alert")))
        in_touch = before, is_in_touch()
        scene.figure("in touch before and after the tap", in_touch)
        desk.restart()
        desk.network.heal()
        desk.settle(4)
        text = "it outlasts a dead spot and a crash"
        scene.soon(TOPIC, text, lambda: shows_alert(listeners[OTHER], laptop))
        if not any(in_touch):
            wait(lambda: CHANNEL in showing(), PROGRESS_S)
        shown = showing()
        text = "it goes only to the chosen channel, unless nobody there was in touch"
        scene.claim(TOPIC, text, went_where_it_should(shown, in_touch), (shown, in_touch))
        if in_touch[0] == in_touch[1]:
            seen = not went_where_it_should(shown ^ {CHANNEL}, in_touch)
            scene.claim("forged records", "a channel too many or too few is seen", seen)
        end_shift()
        scene.claim(TOPIC, "no shift ends under one's own alert", (laptop.home / "card").exists())
        laptop.command("alert", "--cancel")
        scene.record.add(laptop.name, "hang_up")
        end_shift()
        desk.restart()
        left = [path.name for path in laptop.home.rglob("*") if path.suffix == ".call"]
        time.sleep(2)
        status = laptop.command("status").last
        held = not left and not status["card"] and not status["calls"]
        scene.claim(TOPIC, "End shift leaves no card or saved call", held, (left, status))
