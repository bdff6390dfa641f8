// Telling which tones a page has played, by their notes.

import { eventually } from "./rig.js";
import { takeGiven } from "./speech.js";

/** @import { Page } from "playwright-core" */

/** Each tone's pitches in turn, as docs/guide/calls.md describes them. */
const TONES = {
  "on the air": [660, 880, 1320],
  "off the air": [880, 660, 440],
  question: [1320, 1320],
  unheard: [400],
  ring: [1100, 1400, 1100, 1400],
  "ring back": [440, 440],
  busy: [480, 480, 480, 480],
  urgent: [2400, 1800, 2400, 1800],
};
const PITCHES = Object.values(TONES)
  .flat()
  .sort((a, b) => a - b);
/** 25 ms, which tells apart pitches that are 40 Hz apart. */
const WINDOW = 400;
const STEP = 80;
/** A note is this many windows in a row, or more. */
const SHORTEST = 4;

/** @param {Page} page @returns {Promise<number[]>} */
const takePlayed = (page) => page.evaluate(() => Reflect.get(window, "played").splice(0));

/** Waits until `page` has the sound, and forgets what it has played so far. @param {Page} page */
export async function forget(page) {
  await eventually("the page has the sound", () => takeGiven(page).length);
  await takePlayed(page);
  takeGiven(page);
}

/**
 * Waits until `page` has played `tone`, and forgets all up to then. A busy machine can cut notes at
 * the loudspeaker, so a tone that sounds only once is read on its way there.
 * @param {Page} page @param {keyof typeof TONES} tone
 */
export async function hearsTone(page, tone) {
  const take = tone === "ring" || tone === "ring back" ? takePlayed : takeGiven;
  /** @type {number[]} */
  const heard = [];
  let played = /** @type {number[]} */ ([]);
  await eventually(`the tone for ${tone}`, async () => {
    played = played.concat(await take(page));
    for (let at = heard.length * STEP; at + WINDOW <= played.length; at += STEP) {
      heard.push(pitch(played.slice(at, at + WINDOW)));
    }
    return ` ${notes(heard).join(" ")} `.includes(` ${TONES[tone].join(" ")} `);
  });
}

/** @param {number[]} pitches */
function notes(pitches) {
  /** @param {number} at */
  const begins = (at) =>
    pitches[at - 1] !== pitches[at] &&
    pitches.slice(at, at + SHORTEST).filter((next) => next === pitches[at]).length === SHORTEST;
  return pitches.filter((hertz, at) => hertz > 0 && begins(at));
}

/** The pitch that stands out, also over speech, or 0. @param {number[]} samples */
function pitch(samples) {
  /** @param {number} hertz */
  const volume = (hertz) => {
    const along = (/** @type {(angle: number) => number} */ wave) =>
      samples.reduce((sum, value, at) => sum + value * wave((2 * Math.PI * hertz * at) / 16000), 0);
    return (2 * Math.hypot(along(Math.sin), along(Math.cos))) / WINDOW;
  };
  return PITCHES.findLast((hertz) => volume(hertz) > 0.14) ?? 0;
}
