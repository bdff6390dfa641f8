// A word on why a tap or a key did nothing. It lies over the header, so it moves nothing itself.

import { find, write } from "./draw.js";

const SHOWN_MS = 2500;

const element = find(document, "#hint");
let timer = 0;

/** @param {string} text */
export function hint(text) {
  write(element, text);
  clearTimeout(timer);
  timer = window.setTimeout(write, SHOWN_MS, element, "");
}
