// The urgent press. It takes two taps, so that neither a brush nor a bounce makes one. No tap on
// this button ends it, since somebody in a panic taps on: the button beside it does.

import { findButton, write } from "./draw.js";

/** @import { Button, CallScene } from "./scene.js" */
/** @import { Send } from "./types.js" */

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
  /** The chosen channel has no call, or there is none. An alert needs none. */
  let isOffAir = false;
  let tappedAt = -Infinity;
  /** Judged by the taps' own times, since a slow page may get to the second late. */
  let armedAt = -Infinity;

  function draw() {
    const armed = performance.now() < armedAt + ARMED_MS;
    control.ariaPressed = String(urgent);
    control.classList.toggle("armed", armed);
    write(control, urgent ? "Urgent is on" : armed ? "Tap again" : "Urgent");
  }

  control.onclick = ({ timeStamp }) => {
    if (urgent || timeStamp - tappedAt < BOUNCE_MS) return;
    tappedAt = timeStamp;
    const isSecond = timeStamp < armedAt + ARMED_MS;
    if (isSecond && isOffAir) send({ note: [null, "alert"] });
    if (isSecond && call) send({ order: [call, "urgent"] });
    armedAt = isSecond ? -Infinity : timeStamp;
    setTimeout(draw, ARMED_MS + 1);
    draw();
  };

  /** @param {Button} button @param {CallScene | undefined} own */
  return (button, own) => {
    if (button.urgent || call !== (own?.id ?? "")) armedAt = -Infinity;
    call = own?.id ?? "";
    urgent = button.urgent;
    isOffAir = !own || button.state === "waiting";
    control.disabled = !isOffAir && ["unattended", "useless"].includes(button.state);
    draw();
  };
}
