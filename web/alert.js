// A call for help is the page's duty until the peer shows that it has saved it.

import { confirm, isPrompting } from "./dialogs.js";
import { alertWords, keepAlertWords } from "./drafts.js";
import { find, findButton } from "./draw.js";
import { isHandset } from "./secret.js";

/** @import { Gesture, Scene } from "./scene.js" */
/** @import { Send, ShownCard } from "./types.js" */

/** How long the peer may take to show it before the person is told that it has not. */
const PATIENCE_MS = 700;
const [KEY, OWNER] = ["unraised", "unraised-by"];
/** Only a handset's newest window acts, so that one takes over the duty. */
const storage = isHandset ? localStorage : sessionStorage;

const warning = find(document, "#unraised");
/** The calls in which the person has raised an alert that the peer may lack. @type {Set<string | null>} */
const unraised = new Set(JSON.parse(storage.getItem(KEY) ?? "[]"));
/** Whether the line has broken since, or the page has been loaded again. */
let isLost = true;
/** Whether the peer has shown it, though unsaved. */
let isShown = false;
/** How many acts have gone by this line, how many the peer has taken, and which was the last alert. */
let [sent, taken, awaited] = [0, 0, 0];
/** The last of them that had words. @type {{alert_saying: string} | undefined} */
let worded;
let timer = 0;
/** Whose the device was at the last scene. @type {{device: string, name: string} | null} */
let holder = JSON.parse(storage.getItem(OWNER) ?? "null");
/** Who called for help in vain, before the device passed to somebody else. */
let orphan = "";
warning.hidden = unraised.size === 0;
addEventListener("storage", ({ key, newValue }) => key === KEY && !newValue && settle(true));

/** @param {HTMLElement} parent @param {Send} send @param {{id: string, name: string}} [call] */
export function wireAlert(parent, send, call) {
  findButton(parent, ".alert").onclick = () =>
    confirm({
      question: call ? `Raise an alert on ${call.name}?` : "Raise an alert?",
      detail: "It sounds for everybody until they acknowledge it. Your microphone stays as it is.",
      prompt: "What is wrong, if there is time",
      keepWords: (text) =>
        keepAlertWords({ device: holder?.device ?? "", call: call?.id ?? null, text }),
      grave: {
        verb: "Raise the alert",
        act: (text) => send({ note: [call?.id ?? null, text ? { alert_saying: text } : "alert"] }),
      },
      applies: ({ ending }) => !ending,
    });
}

/** Takes each act, and whether there was a line for it. @param {Gesture} act @param {boolean} hasGone */
export function followAlert(act, hasGone) {
  if (hasGone) sent++;
  if (typeof act === "string") return;
  const [call, request] = "note" in act ? act.note : "order" in act ? act.order : [null];
  if (request === "cancel_alert") settle(true);
  const isWorded = typeof request === "object" && "alert_saying" in request;
  if (request !== "alert" && request !== "urgent" && !isWorded) return;
  if (isWorded) worded = request;
  storage.setItem(KEY, JSON.stringify([...unraised.add(call)]));
  storage.setItem(OWNER, JSON.stringify(holder));
  [isShown, awaited] = [false, sent];
  clearTimeout(timer);
  timer = window.setTimeout(() => warning.toggleAttribute("hidden", false), PATIENCE_MS);
}

export function loseAlerts() {
  [isLost, isShown, sent, taken, awaited] = [true, false, 0, 0, 0];
}

/** @param {number} done How many of the line's acts the peer has carried out. */
export function noteReceipt(done) {
  taken = done;
}

/** Raises again what a broken line may have lost. @param {Scene} scene @param {Send} send */
export function pursueAlerts({ me, calls, notes, ending }, send) {
  if (holder && holder.device !== notes.device && unraised.size > 0) {
    orphan = holder.name;
    settle(true);
  }
  holder = { device: notes.device, name: me };
  if (alertWords()?.device !== notes.device) keepAlertWords(null);
  for (const call of isLost ? [...unraised] : []) {
    send({ note: [calls.some(({ id }) => id === call) ? call : null, worded ?? "alert"] });
  }
  isLost = false;
  // Until then, an alert in the scene is an earlier one.
  if (taken < awaited) return;
  // One that goes while the line is up has been cancelled somewhere else.
  if (notes.raised !== null || isShown) settle(notes.raised ?? !ending);
  isShown = notes.raised === false;
}

/** An alert is signed, so nobody else can raise it. But they can look for that person. @returns {ShownCard[]} */
export function orphanedAlert() {
  const headline = `${orphan} called for help from this page`;
  const detail = "That alert may never have gone out, and the device is now somebody else's.";
  const choices = [{ verb: "OK", act: () => (orphan = "") }];
  return orphan ? [{ id: "orphan", mood: "bad", headline, detail, choices }] : [];
}

/**
 * Words whose question was taken down, as by a restart or a ring.
 * @param {Scene} scene @param {Send} send @returns {ShownCard[]}
 */
export function interruptedAlert({ calls, notes }, send) {
  const words = alertWords();
  if (!words || isPrompting() || words.device !== (notes.device || holder?.device)) return [];
  const discard = () => keepAlertWords(null);
  const raise = () => {
    const call = calls.find(({ id }) => id === words.call)?.id ?? null;
    send({ note: [call, { alert_saying: words.text }] });
    discard();
  };
  const choices = [
    { verb: "Raise it", act: raise },
    { verb: "Discard", act: discard },
  ];
  const headline = "You have NOT raised this alert:";
  return [{ id: "interrupted", mood: "bad", headline, detail: words.text, choices }];
}

/** @param {boolean} isDone */
function settle(isDone) {
  clearTimeout(timer);
  warning.hidden = true;
  if (!isDone) return;
  unraised.clear();
  worded = undefined;
  for (const key of [KEY, OWNER]) storage.removeItem(key);
}
