// The urgent press. It takes two taps, so that neither a brush nor a bounce makes one.

import { findButton, write } from "./draw.js";

/** @import { Call, Send, TalkButton } from "./scene.js" */

/** The second tap counts from this long after the first, */
const BOUNCE_MS = 300;
/** and until this long after it. */
const ARMED_MS = 4000;
/** A tap ends the press only this long after the tap before. */
const PANIC_MS = 1000;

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
    write(control, urgent ? "End urgent" : armed ? "Tap again" : "Urgent");
  }

  /** @param {boolean} now */
  function arm(now) {
    armed = now;
    clearTimeout(timer);
    if (armed) timer = window.setTimeout(arm, ARMED_MS, false);
    draw();
  }

  control.onclick = () => {
    // Somebody in a panic taps on, and must not end the press that they have just made.
    if (performance.now() - tappedAt < (urgent ? PANIC_MS : BOUNCE_MS)) {
      if (urgent) tappedAt = performance.now();
      return;
    }
    tappedAt = performance.now();
    if (urgent) return send("mute");
    if (armed) send({ order: [call, "urgent"] });
    arm(!armed);
  };

  /** @param {TalkButton} button @param {Call | undefined} own */
  return (button, own) => {
    if (call !== (own?.id ?? "")) arm(false);
    call = own?.id ?? "";
    urgent = button.urgent;
    control.disabled = !own?.seated || ["unattended", "useless"].includes(button.state);
    draw();
  };
}
