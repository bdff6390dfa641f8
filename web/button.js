// The talk button. It shows what the peer reports, never merely what was pressed.

import { drawBanner, find, findButton, write } from "./draw.js";
import { hint } from "./hint.js";
import { takeBackSpace, unfinishedBox } from "./typing.js";

/** @import { Button } from "./scene.js" */
/** @import { Send } from "./types.js" */

/** How long after a key has pressed a button, Space may still be meant for that button. */
const AGAIN_MS = 3000;
/** Where a tap of Space types, or presses a button, it talks once it has been held for this long. */
const HELD_MS = 300;
/** A headline with more letters is set smaller, since a channel's name may differ only at its end. */
const LONG = 30;

const talk = findButton(document, "#talk");
const open = findButton(document, "#open");

/** Has Space talk from now on. */
export function focusTalk() {
  talk.focus({ preventScroll: true });
}

/**
 * Returns the function that draws it.
 * @param {Send} send
 */
export function wireButton(send) {
  /** Whether the small button closes the microphone. */
  let mutes = false;
  /** The call that the button is shown to talk on. */
  let call = "";
  /** What holds it down: a pointer by its id, a key, or a latch. @type {number | string | undefined} */
  let holder;
  /** When a key last pressed some other button. */
  let keyedAt = -Infinity;
  /** Runs while Space is down, and may yet be a tap. */
  let undecided = 0;

  /** @param {number | string} by */
  function press(by) {
    if ((holder !== undefined && holder !== "latch") || talk.disabled) return;
    holder = by;
    send({ on: [call, "press"] });
  }

  /** Only what began a press ends it. @param {typeof holder} by */
  function release(by = holder) {
    if (holder === undefined || by !== holder) return;
    holder = undefined;
    send("release");
  }

  /** @param {boolean} isHeld */
  function decide(isHeld) {
    if (undecided && isHeld && !talk.disabled) {
      takeBackSpace();
      press(" ");
    }
    clearTimeout(undecided);
    undecided = 0;
  }

  /** Whether it talks at once: it does unless the keyboard is on another control. @param {KeyboardEvent} e */
  function isTalkKey({ key, target, defaultPrevented }) {
    if (defaultPrevented) return false;
    if (target === talk) return key === " " || key === "Enter";
    // Held on these, it would act when it is let go: just as the person stops talking.
    const control = ":is(button, input):not(#open, #safety *)";
    return key === " " && !(target instanceof Element && target.matches(control));
  }

  talk.onpointerdown = (event) => {
    if (event.button !== 0) return;
    // A finger that slides off the button is still talking.
    talk.setPointerCapture(event.pointerId);
    press(event.pointerId);
  };
  talk.onlostpointercapture = ({ pointerId }) => release(pointerId);
  talk.oncontextmenu = (event) => event.preventDefault();
  // A screen reader or a switch can click but not hold, so such a click latches.
  talk.onclick = (event) =>
    event.detail === 0 && (holder === undefined ? press("latch") : release("latch"));
  // A tapped button must not keep the focus, or Space would press it again instead of talking.
  addEventListener("click", ({ detail, target }) => {
    const typing = target instanceof HTMLInputElement || document.querySelector("dialog[open]");
    if (detail > 0 && !typing) focusTalk();
    else if (detail > 0 && target !== talk && !(target instanceof HTMLInputElement))
      unfinishedBox()?.focus();
    keyedAt = detail === 0 && target !== talk ? performance.now() : -Infinity;
  });
  addEventListener("keydown", (event) => {
    const isSpace = event.key === " ";
    decide(isSpace && event.repeat);
    if (isSpace && holder === " ") return event.preventDefault();
    if (!isTalkKey(event)) {
      if (isSpace && !event.repeat) undecided = window.setTimeout(decide, HELD_MS, true);
      return;
    }
    event.preventDefault();
    if (event.repeat) return;
    // The focus falls to the page when its button goes, as a vote's does once it is answered.
    if (event.target === document.body && performance.now() < keyedAt + AGAIN_MS) {
      return hint("That is done. In a moment, Space talks again.");
    }
    press(event.key);
  });
  addEventListener("keyup", (event) => {
    if (event.key === " ") decide(false);
    if (isTalkKey(event) || holder === event.key) event.preventDefault();
    release(event.key);
  });
  addEventListener("blur", () => {
    decide(false);
    release();
  });
  document.addEventListener("visibilitychange", () => release());
  open.onclick = () => send(mutes ? "mute" : { on: [call, "open"] });

  /** @param {Button} button */
  return (button) => {
    const { state, urgent } = button;
    mutes = state === "open";
    call = button.call ?? "";
    drawBanner(talk, button);
    talk.classList.toggle("long", button.headline.length > LONG);
    const live = ["pressed", "open", "unattended"].includes(state);
    talk.disabled = open.disabled = ["unattended", "missing", "waiting", "useless"].includes(state);
    talk.ariaPressed = String(live);
    open.ariaPressed = String(mutes);
    open.dataset.means = `${mutes} ${call}`;
    open.toggleAttribute("data-always", mutes);
    write(open, mutes ? (urgent ? "End urgent" : "Mute") : "Keep microphone open");
    if (talk.disabled) release();
    // Anything more would be read out over the person's own voice.
    write(find(document, "#announcer"), !live || button.mood === "bad" ? button.detail : "");
  };
}
