// The words that a person has typed. They belong to one call and one device, and every tab of this
// browser shares them. Only the peer's showing a text, or the person, takes them away: whatever has
// no box to be in is on a card.

/** @import { BoardScene, NotesScene } from "./scene.js" */

/**
 * @typedef {object} Words
 * @property {string} id
 * @property {string} origin
 * @property {string} name Its call's.
 * @property {string} text
 * @property {"draft" | "sent" | "doubted"} state The peer may never get one that is doubted.
 * @property {string[] | null} known Once it has been sent: the texts that cannot be this one.
 */

/**
 * An order or a cancel that has been sent, and that its peer has not shown.
 * @typedef {object} SentOrder
 * @property {string} id
 * @property {string} device
 * @property {string} text
 * @property {string} to
 * @property {string | undefined} replaced
 * @property {string} [reach] The channels of the one that it replaces.
 * @property {string} [cancels] The order that it ends, if it is a cancel.
 * @property {string[]} known The orders that cannot be this one.
 * @property {boolean} doubted
 */

/** @typedef {{device: string, call: string | null, text: string}} AlertWords */

const [KEY, ORDERS, ALERT] = ["words", "orders", "alert-words"];

/** @returns {{device: string, all: Words[]}} */
const load = () => JSON.parse(localStorage.getItem(KEY) ?? "null") ?? { device: "", all: [] };

/** @param {(all: Words[]) => Words[]} change @param {string} [device] */
function update(change, device) {
  const kept = load();
  const next = JSON.stringify({ device: device ?? kept.device, all: change(kept.all) });
  if (next !== localStorage.getItem(KEY)) localStorage.setItem(KEY, next);
}

/** @param {Words[]} all @param {string} origin */
const draftIn = (all, origin) => all.find((it) => it.state === "draft" && it.origin === origin);

export const draftOf = (/** @type {string} */ origin) => draftIn(load().all, origin)?.text ?? "";

/** @param {{origin: string, name: string}} call @param {string} text */
export function keepDraft({ origin, name }, text) {
  update((all) => {
    const old = draftIn(all, origin);
    const id = old?.id ?? crypto.randomUUID();
    const others = all.filter((it) => it !== old);
    return text ? [...others, { id, origin, name, text, state: "draft", known: null }] : others;
  });
}

/** @param {BoardScene} board @param {string} text */
export function noteSent({ origin, name, texts }, text) {
  const [id, known] = [crypto.randomUUID(), texts.map((row) => row.id)];
  update((all) => [...all, { id, origin, name, text, state: "sent", known }]);
}

/** @param {string} id */
export function discard(id) {
  update((all) => all.filter((it) => it.id !== id));
}

/** The peer has fallen silent, and may lack each text that it has not shown. */
export function doubtSent() {
  update((all) => all.map((it) => (it.state === "sent" ? { ...it, state: "doubted" } : it)));
}

/** The peer has refused something. If that was a text, it goes back to its box to be mended. */
export function takeBack() {
  update((all) => {
    for (const words of all.filter(({ state }) => state === "sent")) {
      words.state = draftIn(all, words.origin) ? "doubted" : "draft";
    }
    return all;
  });
}

/** What the person would otherwise not know to be unsent. @param {BoardScene[]} boards */
export function unsent(boards) {
  const hasBox = (/** @type {Words} */ it) => boards.some(({ origin }) => origin === it.origin);
  return load().all.filter((it) => it.state === "doubted" || !hasBox(it));
}

/** Lets go of what the peer has taken, and of all that was somebody else's. @param {NotesScene} notes */
export function settle({ device, boards }) {
  if (device !== load().device) return update(() => [], device);
  update((all) =>
    all.filter(({ origin, text, known }) => {
      const rows = boards.find((board) => board.origin === origin)?.texts;
      const row =
        known && rows?.find((it) => it.mine && it.text === text && !known.includes(it.id));
      if (row) for (const other of all) other.known?.push(row.id);
      return !row;
    }),
  );
}

/** @returns {SentOrder[]} */
export const sentOrders = () => JSON.parse(localStorage.getItem(ORDERS) ?? "[]");

/** @param {(all: SentOrder[]) => SentOrder[]} change */
export function updateOrders(change) {
  const [kept, next] = [sentOrders(), change(sentOrders())].map((it) => JSON.stringify(it));
  if (next && next !== kept) localStorage.setItem(ORDERS, next);
}

/** What has been typed for an alert that is neither raised nor given up. @returns {AlertWords | null} */
export const alertWords = () => JSON.parse(localStorage.getItem(ALERT) ?? "null");

/** @param {AlertWords | null} words */
export function keepAlertWords(words) {
  if (words?.text) localStorage.setItem(ALERT, JSON.stringify(words));
  else localStorage.removeItem(ALERT);
}

/** All the words that only this browser has, and that go when the device changes hands. */
export function allUnsent() {
  const order = document.querySelector("#orders input");
  const typed = order instanceof HTMLInputElement ? [{ text: order.value }] : [];
  const all = [alertWords(), ...sentOrders(), ...typed, ...load().all];
  return [...new Set(all.flatMap((it) => it?.text.trim() || []))];
}
