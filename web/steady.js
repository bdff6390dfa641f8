// A tap counts only for a button that was already under that spot while the finger was on its way.
// This watches the whole page, so nothing that draws needs a guard of its own.
//
// A button that is used again for another act says so in `data-means`. One that must never be
// refused, because it calls for help or closes the microphone, has `data-always`.

import { hint } from "./hint.js";

/** @typedef {{left: number, right: number, top: number, bottom: number, means: string}} Place */

/** How long before it lands a tap may have been aimed. */
const AIM_MS = 700;
/** How long after it has landed a slow page may get to it. */
const LATE_MS = 10_000;

/** Where each button could last be seen. @type {Map<HTMLElement, Place>} */
let places = new Map();
/** Where each has lately been, if anywhere. @type {{button: HTMLElement, was: Place | undefined, until: number}[]} */
let moves = [];
/** When the last finger came down. */
let downAt = 0;
let timer = 0;

new MutationObserver(noteMoves).observe(document.body, {
  subtree: true,
  childList: true,
  attributeFilter: ["hidden", "open", "class", "data-means"],
});
addEventListener("scroll", takeBearings, true);
addEventListener("resize", takeBearings);
addEventListener("pointerdown", noteFinger, true);
addEventListener("click", judge, true);

/** Takes the page as it lies, before it is drawn anew: the person's own scrolling is no move. */
export function takeBearings() {
  places = new Map();
  for (const button of document.querySelectorAll("button")) {
    if (!button.offsetParent || getComputedStyle(button).visibility === "hidden") continue;
    const { left, right, ...own } = button.getBoundingClientRect().toJSON();
    // Each part of the page scrolls by itself, and hides what lies outside it.
    const part = (button.closest("body > *") ?? button).getBoundingClientRect();
    const end = button.closest("#controls") ? Infinity : document.body.offsetHeight;
    const [top, bottom] = [Math.max(own.top, part.top, 0), Math.min(own.bottom, part.bottom, end)];
    const means = button.dataset.means ?? "";
    if (top < bottom) places.set(button, { left, right, top, bottom, means });
  }
}

/** Call it after the page has scrolled by itself. */
export function noteMoves() {
  const [before, until] = [places, performance.now()];
  takeBearings();
  for (const [button, place] of places) {
    const was = before.get(button);
    if (JSON.stringify(was) === JSON.stringify(place)) continue;
    moves.push({ button, was: was?.means === place.means ? was : undefined, until });
  }
  markUnready();
}

/** Tells a screen reader, or anything else that aims at a button's middle, which ones to wait for. */
function markUnready() {
  const since = performance.now() - AIM_MS;
  // A finger that is still down is judged by all that has moved since it set out.
  const kept = document.querySelector(":active") ? downAt - AIM_MS : since;
  moves = moves.filter(({ until }) => until > kept - LATE_MS);
  for (const button of document.querySelectorAll("button")) {
    const at = places.get(button);
    const isNew = at && !wasAt(button, (at.left + at.right) / 2, (at.top + at.bottom) / 2, since);
    button.ariaDisabled = isNew ? "true" : null;
  }
  clearTimeout(timer);
  const next = moves.find(({ until }) => until > since);
  if (next) timer = window.setTimeout(markUnready, next.until - since + 1);
}

/** @param {HTMLElement} button @param {number} x @param {number} y @param {number} since */
function wasAt(button, x, y, since) {
  if ("always" in button.dataset) return true;
  return moves
    .filter((move) => move.button === button && move.until > since)
    .every(({ was }) => was && was.left <= x && x <= was.right && was.top <= y && y <= was.bottom);
}

/** @param {PointerEvent} event */
function noteFinger({ timeStamp }) {
  downAt = timeStamp;
}

/** A key's click has no `detail`. It goes to the button with the focus, wherever that is. @param {MouseEvent} event */
function judge(event) {
  const button = event.target instanceof Element && event.target.closest("button");
  if (!button || event.detail === 0) return;
  if (wasAt(button, event.clientX, event.clientY, downAt - AIM_MS)) return;
  event.preventDefault();
  event.stopPropagation();
  // Or Space would press it.
  button.blur();
  hint("The page changed as you tapped. Look, and tap again.");
}
