// The urgent press. It takes two taps, so that neither a brush nor a bounce makes one. No tap on
// this button ends it, since somebody in a panic taps on: the button beside it does.

import { findButton, write } from "./draw.js";

/** @import { Call, Send, TalkButton } from "./scene.js" */

/** The second tap counts from this long after the first, */
const BOUNCE_MS = 50;
/** and until this long after it. */
const ARMED_MS = 4000;

const control = findButton(document, "#urgent");

/**
 * Returns the function that draws it.
 * @param {Send} send
 */
export function wireUrgent(send) {
  let urgent = false;
  let call = "";
  let tappedAt = -Infinity;
  let armed = false;
  let timer = 0;

  function draw() {
    control.ariaPressed = String(urgent);
    control.classList.toggle("armed", armed);
    write(control, urgent ? "Urgent is on" : armed ? "Tap again" : "Urgent");
  }

  /** @param {boolean} now */
  function arm(now) {
    armed = now;
    clearTimeout(timer);
    if (armed) timer = window.setTimeout(arm, ARMED_MS, false);
    draw();
  }

  control.onclick = ({ timeStamp }) => {
    if (urgent || timeStamp - tappedAt < BOUNCE_MS) return;
    tappedAt = timeStamp;
    if (armed) send({ order: [call, "urgent"] });
    arm(!armed);
  };

  /** @param {TalkButton} button @param {Call | undefined} own */
  return (button, own) => {
    if (button.urgent || call !== (own?.id ?? "")) arm(false);
    call = own?.id ?? "";
    urgent = button.urgent;
    control.disabled = !own || ["unattended", "useless"].includes(button.state);
    draw();
  };
}
