// Playwright waits until a button is ready, and taps it some milliseconds later. If the page moves
// in between, it rightly refuses that tap, and tells the person to look and tap again.

import { setTimeout as sleep } from "node:timers/promises";

/** @import { BrowserContext, Locator, Page } from "playwright-core" */

const [TAKEN, REFUSED] = ["The tap was taken", "The tap was refused: its button has just moved"];
/** A button that moves under so many fingers in a row is the page's fault. */
const LOOKS = 3;
/** How long a tap's click may follow it. A button that goes under the finger gets none. */
const CLICK_MS = 2000;

/** What became of the last tap. @type {WeakMap<Page, string>} */
const outcomes = new WeakMap();
let isTaught = false;

/** Makes each locator's `tap` and `click` do as that person would. @param {BrowserContext} context */
export async function heedRefusals(context) {
  await context.addInitScript(tellOutcomes, { TAKEN, REFUSED });
  context.on("console", (message) => {
    const [page, text] = [message.page(), message.text()];
    if (page && (text === TAKEN || text === REFUSED)) outcomes.set(page, text);
  });
  context.on("page", (page) => isTaught || teach(Object.getPrototypeOf(page.locator("body"))));
}

/** In the page. A refusal of a button that has held still is not excused. @param {Record<string, string>} words */
function tellOutcomes({ TAKEN, REFUSED }) {
  /** @param {EventTarget | null} target */
  const buttonAt = (target) => (target instanceof Element ? target.closest("button") : null);
  /** Where the finger came down. @type {Element | null} */
  let touched = null;
  addEventListener("pointerdown", ({ target }) => (touched = buttonAt(target)), true);
  /** @param {MouseEvent} event */
  const tell = ({ target, defaultPrevented }) => {
    const hit = buttonAt(target);
    // It may also have moved so far that the finger has left the glass beside it.
    const hasMoved = (hit ?? touched)?.ariaDisabled === "true";
    console.debug(hasMoved && (defaultPrevented || !hit) ? REFUSED : TAKEN);
  };
  // After the page's own judge.
  addEventListener("DOMContentLoaded", () => addEventListener("click", tell, true));
}

/** @param {Locator} prototype */
function teach(prototype) {
  isTaught = true;
  for (const verb of /** @type {const} */ (["tap", "click"])) {
    const once = prototype[verb];
    /** @this {Locator} @param {{trial?: boolean}} [options] */
    prototype[verb] = async function (options) {
      for (let look = 0; look < LOOKS; look++) {
        outcomes.delete(this.page());
        await once.call(this, options);
        if (options?.trial) return;
        // The browser makes the click of a touch later, on another thread.
        const deadline = Date.now() + CLICK_MS;
        while (!outcomes.has(this.page()) && Date.now() < deadline) await sleep(5);
        if (outcomes.get(this.page()) !== REFUSED) return;
        console.log(`${REFUSED}: ${this}`);
      }
      throw new Error(`${this} never held still`);
    };
  }
}
