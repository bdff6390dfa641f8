// Changing the page in place, so that focus and fingers stay where they are. Only ever as text.

/** @import { Banner } from "./scene.js" */

/**
 * @template {Element} T
 * @param {ParentNode} parent @param {string} selector @param {new () => T} kind
 */
export function findAs(parent, selector, kind) {
  const element = parent.querySelector(selector);
  if (!(element instanceof kind)) throw new Error(`the page has no ${selector}`);
  return element;
}

/** @param {ParentNode} parent @param {string} selector */
export const find = (parent, selector) => findAs(parent, selector, HTMLElement);

/** @param {ParentNode} parent @param {string} selector */
export const findButton = (parent, selector) => findAs(parent, selector, HTMLButtonElement);

/**
 * Leaves unchanged text alone, or a screen reader would say it again.
 * @param {Element} element @param {string} text
 */
export function write(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** @param {HTMLElement} element @param {Banner} banner */
export function drawBanner(element, { mood, headline, detail }) {
  element.dataset.mood = mood;
  write(find(element, ".headline"), headline);
  write(find(element, ".detail"), detail);
}

/**
 * Gives `parent` one child for each item, copied from a template when its key is new.
 * @template T
 * @param {Element} parent @param {string} template @param {T[]} items
 * @param {(item: T) => string} key @param {(element: HTMLElement, item: T) => void} draw
 */
export function drawList(parent, template, items, key, draw) {
  const keys = new Set(items.map(key));
  const kept = new Map();
  for (const child of [...parent.children]) {
    const old = child.getAttribute("data-key") ?? "";
    if (keys.has(old) && !kept.has(old)) kept.set(old, child);
    else child.remove();
  }
  const model = findAs(document, `template#${template}`, HTMLTemplateElement).content;
  items.forEach((item, at) => {
    const element = kept.get(key(item)) ?? document.importNode(find(model, "*"), true);
    element.dataset.key = key(item);
    draw(element, item);
    if (parent.children[at] !== element) parent.insertBefore(element, parent.children[at] ?? null);
  });
}

/** @param {{id: string}} item */
export function idOf(item) {
  return item.id;
}

/** The start of somebody's words, within a sentence of the page's. @param {string} text */
export function quote(text) {
  const letters = [...text];
  return `“\u2068${letters.slice(0, 60).join("")}${letters.length > 60 ? "…" : ""}\u2069”`;
}
