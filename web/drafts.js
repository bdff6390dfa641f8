// The words that a person has typed. Each draft belongs to one call and one device, and outlasts a
// reload. A text that was sent stays the person's until the peer shows that it has it.

/** @import { Notes } from "./scene.js" */

/**
 * @typedef {object} Sent
 * @property {string} origin
 * @property {string} text
 * @property {string[]} known The texts that cannot be this one.
 * @property {boolean} isBack It has been put back in its draft, since the peer may lack it.
 */
/** @typedef {{device: string, drafts: Record<string, string>, sent: Sent[]}} Kept */

const KEY = "drafts";

/** @type {Kept} */
let kept = JSON.parse(sessionStorage.getItem(KEY) ?? "null") ?? {
  device: "",
  drafts: {},
  sent: [],
};

export const draftOf = (/** @type {string} */ origin) => kept.drafts[origin] ?? "";

/** @param {string} origin @param {string} text */
export function keepDraft(origin, text) {
  kept.drafts[origin] = text;
  save();
}

/** @param {string} origin @param {string} text @param {string[]} known */
export function noteSent(origin, text, known) {
  kept.sent = kept.sent.filter((it) => !it.isBack || it.origin !== origin);
  kept.sent.push({ origin, text, known, isBack: false });
  keepDraft(origin, "");
}

/** Puts each text that the peer has not shown back in its own draft. Says if there was any. */
export function takeBack() {
  const lost = kept.sent.filter(({ isBack }) => !isBack);
  for (const sent of lost.reverse()) {
    sent.isBack = true;
    keepDraft(sent.origin, [sent.text, draftOf(sent.origin)].filter(Boolean).join(" "));
  }
  return lost.length > 0;
}

/** The texts that are back, and have no box to be in. @param {Notes} notes */
export function stranded({ boards }) {
  const hasBox = (/** @type {Sent} */ sent) => boards.some(({ origin }) => origin === sent.origin);
  return kept.sent.filter((sent) => sent.isBack && !hasBox(sent)).map(({ text }) => text);
}

/** Lets go of what the peer has taken. Says if the device has become somebody else's. @param {Notes} notes */
export function settle({ device, boards }) {
  if (device && device !== kept.device) {
    const wasAnothers = kept.device !== "";
    kept = { device, drafts: {}, sent: [] };
    save();
    return wasAnothers;
  }
  for (const sent of kept.sent) {
    const { origin, text, known, isBack } = sent;
    const rows = boards.find((board) => board.origin === origin)?.texts;
    const row = rows?.find((it) => it.mine && it.text === text && !known.includes(it.id));
    if (!row) continue;
    kept.sent = kept.sent.filter((other) => other !== sent);
    for (const other of kept.sent) other.known.push(row.id);
    const draft = draftOf(origin);
    const isStillThere = isBack && `${draft} `.startsWith(`${text} `);
    keepDraft(origin, isStillThere ? draft.slice(text.length + 1) : draft);
  }
  return false;
}

function save() {
  sessionStorage.setItem(KEY, JSON.stringify(kept));
}
