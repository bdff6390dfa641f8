// The talk button. It shows what the peer reports, never merely what was pressed.

import { drawBanner, find, findButton, write } from "./draw.js";

/** @import { Send, TalkButton } from "./scene.js" */

const talk = findButton(document, "#talk");
const open = findButton(document, "#open");

/**
 * Returns the function that draws it.
 * @param {Send} send
 */
export function wireButton(send) {
  /** @type {TalkButton["state"]} */
  let state = "useless";
  let held = false;

  function press() {
    if (held || talk.disabled) return;
    held = true;
    send("press");
  }

  function release() {
    if (held) send("release");
    held = false;
  }

  /** Space talks from anywhere, unless the keyboard is on another control. @param {KeyboardEvent} e */
  function isTalkKey({ key, target }) {
    if (target === talk) return key === " " || key === "Enter";
    return key === " " && !(target instanceof Element && target.matches("button, input"));
  }

  talk.onpointerdown = (event) => {
    if (event.button !== 0) return;
    // A finger that slides off the button is still talking.
    talk.setPointerCapture(event.pointerId);
    press();
  };
  talk.onlostpointercapture = release;
  talk.oncontextmenu = (event) => event.preventDefault();
  // A screen reader or a switch can click but not hold, so such a click latches.
  talk.onclick = (event) => event.detail === 0 && (held ? release() : press());
  // A tapped button must not keep the focus, or Space would press it again instead of talking.
  addEventListener("click", ({ detail, target }) => {
    const typing = target instanceof HTMLInputElement || document.querySelector("dialog[open]");
    if (detail > 0 && !typing) talk.focus({ preventScroll: true });
  });
  addEventListener("keydown", (event) => {
    if (!isTalkKey(event)) return;
    event.preventDefault();
    if (!event.repeat) press();
  });
  addEventListener("keyup", (event) => {
    if (isTalkKey(event)) event.preventDefault();
    if (event.key === " " || event.key === "Enter") release();
  });
  addEventListener("blur", release);
  document.addEventListener("visibilitychange", release);
  open.onclick = () => send(state === "open" ? "mute" : "open");

  /** @param {TalkButton} button */
  return (button) => {
    state = button.state;
    drawBanner(talk, button);
    const live = ["pressed", "open", "unattended"].includes(state);
    talk.disabled = open.disabled = ["unattended", "missing", "useless"].includes(state);
    talk.ariaPressed = String(live);
    open.ariaPressed = String(state === "open");
    write(open, state === "open" ? "Mute" : "Keep microphone open");
    if (talk.disabled) release();
    // Anything more would be read out over the person's own voice.
    write(find(document, "#announcer"), !live || button.mood === "bad" ? button.detail : "");
  };
}
