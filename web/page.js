// Draws each scene that the peer sends, and sends back what the person does.

import { followAlert, loseAlerts, noteReceipt, pursueAlerts } from "./alert.js";
import { wireBoard } from "./board.js";
import { focusTalk, wireButton } from "./button.js";
import { drawDesk, drawRing, wireTickets } from "./desk.js";
import {
  confirm,
  hideInvitation,
  showInvitation,
  showSafetyCodes,
  updateDialogs,
} from "./dialogs.js";
import { drawBanner, drawList, find, findButton, idOf, write } from "./draw.js";
import { askToRegroup, drawFrozen } from "./frozen.js";
import { HandsetSound } from "./handset.js";
import { connect, isReplaced, replaceOtherWindows } from "./line.js";
import { NO_NOTES, wireNotes } from "./notes.js";
import { NO_ORDERS, wireOrders } from "./orders.js";
import { drawPeople } from "./people.js";
import { makeRoom } from "./room.js";
import { isHandset, isOutdated, renewedSecret, secret, takeSecret } from "./secret.js";
import { wireSettings } from "./settings.js";
import { Sound } from "./sound.js";
import { takeBearings } from "./steady.js";
import { wireUrgent } from "./urgent.js";

/** @import { Ask, Banner, CallRequest, CallScene, Scene, ToPage } from "./scene.js" */
/** @import { Send } from "./types.js" */

/** How long the reason for a failed act stays up. */
const PROBLEM_MS = 8000;
/** How long a page takes to lend its microphone to a peer that has none. */
const TAKING_UP_MS = 1500;
/** The peer repeats the scene every second. After this long, the last one cannot be trusted. */
const STALE_MS = 4000;
/** A handset's sound tells of a loss in 3 s. After a shorter one, TCP may need this long. */
const HANDSET_STALE_MS = 5000;
const NEW_PAGE = isHandset
  ? "If that lasts, have the laptop pair this handset again."
  : "For a new page, open Muster from this device's list of applications.";
/** @type {Banner} */
const LOST = {
  mood: "bad",
  headline: "Muster is not answering",
  detail: "Nobody can hear you through this page.",
};
/** @type {Banner} */
const NO_KEY = {
  mood: "doubtful",
  headline: "This address has no key",
  detail: "It cannot show a call.",
};
/** @type {Banner} */
const OUTDATED = {
  mood: "bad",
  headline: "This page's key has expired",
  detail: "Muster has started again, and nobody can hear you through this page.",
};
/** @type {Banner} */
const NOT_PAIRED = {
  mood: "doubtful",
  headline: "This handset is not paired",
  detail: "A code pairs one browser, within ten minutes.",
};
/** @type {Banner} */
const REPLACED = {
  mood: "bad",
  headline: "This handset is open in a newer window",
  detail: "Use that, or load this one again.",
};
/** @type {Banner} */
const RESTARTING = { mood: "calm", headline: "One moment", detail: "Muster is starting again." };

await takeSecret();
if (isHandset) replaceOtherWindows();

const trouble = find(document, "#trouble");
const showTrouble = (/** @type {string} */ text) => {
  trouble.hidden = !text;
  write(find(trouble, "p"), text);
};
const handset = isHandset ? new HandsetSound(showTrouble, () => line?.reopen()) : undefined;
const sound = handset ?? new Sound(showTrouble);
findButton(trouble, "button").onclick = () => sound.start();

const line = secret() ? connect("/scene", renewedSecret, handle, handleClose) : null;
/** @type {Send} */
const send = (act) => {
  handset?.follow(act);
  const hasGone = line?.send(JSON.stringify(act)) ?? false;
  followAlert(act, hasGone);
  if (hasGone) handset?.hurry(act);
};
const drawButton = wireButton(send);
const drawUrgent = wireUrgent(send);
const orders = wireOrders(send, showProblem);
const notes = wireNotes(send, orders.cards);
const board = wireBoard(send);
wireTickets(send);
const settings = line && wireSettings(send, showProblem);

/** Unset while there is no peer. @type {Scene | undefined} */
let scene;
/** Whether the last peer said why it ended. */
let hasEnded = false;
/** What called for help in the last scene, or was left unsent. The peer's end takes it off no screen. @type {string[]} */
let lastWords = [];
let problem = "";
let problemTimer = 0;
let takingUpTimer = 0;
let staleTimer = 0;
/** The number of the latest question that has come up. */
let lastAsked = 0;

if (!line) end(isHandset ? NOT_PAIRED : NO_KEY);
document.addEventListener("visibilitychange", stayAwake);
// What was wrong with the last try would be taken for this one's answer.
document.addEventListener("submit", () => tellProblem(""), { capture: true });

/** @param {string | ArrayBuffer} data */
function handle(data) {
  /** @type {ToPage} */
  const word = JSON.parse(String(data));
  if ("receipt" in word) {
    noteReceipt(word.receipt.done);
    return handset?.handleReceipt(word.receipt);
  }
  if ("invitation" in word) {
    const call = scene?.calls.find(({ id }) => id === word.invitation.call);
    return call && showInvitation(word.invitation, call);
  }
  if ("board" in word) return board.take(word.board);
  if ("problem" in word) {
    notes.handleRefusal();
    orders.handleRefusal();
    return showProblem(word.problem);
  }
  hasEnded = word.scene.ending !== null;
  if (word.scene.ending) {
    if (word.scene.notices.length > 0) lastWords = word.scene.notices;
    return end(word.scene.ending);
  }
  const alerts = word.scene.notes.cards.filter(({ mood }) => mood === "bad");
  lastWords = alerts.map(({ headline }) => `Last shown: ${headline}`);
  clearTimeout(staleTimer);
  staleTimer = handset
    ? window.setTimeout(() => line?.reopen(), HANDSET_STALE_MS)
    : window.setTimeout(end, STALE_MS, LOST);
  const first = !scene;
  scene = word.scene;
  if (first) {
    clearTimeout(takingUpTimer);
    takingUpTimer = window.setTimeout(handleTakenUp, TAKING_UP_MS);
  }
  draw(scene);
  handset?.draw(scene.button);
  pursueAlerts(scene, send);
  if (first) {
    focusTalk();
    // Also when it is not needed yet, so that the browser does not ask in the middle of a ring.
    sound.start();
    stayAwake();
  } else sound.setNeeded(scene.sound);
}

function handleTakenUp() {
  takingUpTimer = 0;
  if (scene) draw(scene);
}

function handleClose() {
  if (handset) settings?.reopen();
  handset?.handleClose();
  loseAlerts();
  if (hasEnded) return;
  end(isReplaced() ? REPLACED : LOST);
  isOutdated().then((outdated) => {
    if (!outdated || scene) return;
    hasEnded = true;
    end(isHandset ? NOT_PAIRED : OUTDATED);
  });
}

/** Takes down everything that could pass for a live call. @param {Banner} why */
function end(why) {
  clearTimeout(staleTimer);
  if (scene) sound.stop();
  scene = undefined;
  const isPassing = why === LOST && settings?.isRestarting();
  if (isPassing) problem = "";
  const ending = isPassing ? RESTARTING : { ...why, detail: `${why.detail} ${NEW_PAGE}` };
  const nothing = { me: "", desk: null, ring: null, standby: null, calls: [], sound: false };
  draw({
    ...nothing,
    button: { ...why, state: "useless", urgent: false, call: null },
    alarm: null,
    notes: NO_NOTES,
    orders: NO_ORDERS,
    may_watch: false,
    notices: isPassing ? [] : lastWords,
    ending,
  });
}

/** @param {string} text */
function showProblem(text) {
  clearTimeout(problemTimer);
  problemTimer = window.setTimeout(tellProblem, PROBLEM_MS, "");
  tellProblem(text);
}

/** @param {string} text */
function tellProblem(text) {
  problem = text;
  if (scene) draw(scene);
}

/** A tablet that dozes off drops out of the call. It is no fault if the browser says no. */
function stayAwake() {
  if (scene && !document.hidden) navigator.wakeLock?.request().catch(() => {});
}

/** @param {Scene} scene */
function draw(scene) {
  takeBearings();
  const { me, button, desk, ring, standby, calls, notices, ending } = scene;
  const own = calls.find((call) => call.chosen) ?? calls[0];
  const alert = scene.notes.cards.find(({ mood }) => mood === "bad");
  const chosen = ending ?? alert ?? ring ?? standby ?? own?.banner;
  document.title = chosen ? `${chosen.headline} · Muster` : "Muster";
  write(find(document, "#me"), me);
  find(document, "#controls").hidden = find(document, "#more").hidden = ending !== null;
  for (const [id, banner] of Object.entries({ ending, standby })) {
    find(document, `#${id}`).hidden = banner === null;
    if (banner) drawBanner(find(document, `#${id}`), banner);
  }
  find(document, "#tickets").hidden = standby === null;
  find(document, "#welcome").hidden = standby === null || desk !== null;
  drawStatus(own, calls);
  // The header names the channel that the button does.
  if (button.state === "waiting") find(document, "#own").hidden = true;
  find(document, "#status .banner").hidden = button.state === "waiting";
  drawDesk(desk, send);
  const isTakingUp = takingUpTimer !== 0 && button.state === "missing";
  drawButton(isTakingUp ? { ...button, headline: "Starting the microphone" } : button);
  drawUrgent(button, own);
  write(find(document, "#alarm"), scene.alarm ?? "");
  orders.draw(scene);
  notes.draw(scene);
  board.draw(scene);
  const texts = [...new Set([problem, ...notices])].filter(Boolean);
  drawList(find(document, "#notices"), "notice", texts, String, write);
  // They may not all fit.
  write(find(document, "#count"), texts.length > 1 ? `${texts.length} notices` : "");
  drawQuestions(calls);
  drawFrozen(calls, send);
  drawList(find(document, "#calls"), "call", calls, idOf, (section, call) => {
    drawCall(
      section,
      call,
      call === own && button.state !== "waiting",
      calls.length > 1 || button.state === "waiting",
    );
  });
  updateDialogs(scene);
  drawRing(ring, send);
  makeRoom();
}

/**
 * What no dialog covers and no list scrolls away: how the call that is talked on stands, and who
 * speaks in any call.
 * @param {CallScene | undefined} own @param {CallScene[]} calls
 */
function drawStatus(own, calls) {
  const status = find(document, "#status");
  status.hidden = find(document, "#own").hidden = !own;
  write(find(document, "#own"), own?.name ?? "");
  if (!own) return;
  drawBanner(find(status, ".banner"), own.banner);
  const speakers = calls.flatMap((call) => {
    const names = call.people.filter((person) => person.speaking).map(({ cited }) => cited);
    return names.map((name) => (call === own ? name : `${name} on ${call.name}`));
  });
  const line = find(status, "#speakers");
  line.classList.toggle("speaking", speakers.length > 0);
  write(line, speakers.length ? `Speaking: ${speakers.join(", ")}` : "Nobody is speaking");
}

/** The votes of all calls, first those that wait for an answer. @param {CallScene[]} calls */
function drawQuestions(calls) {
  const all = calls.flatMap((call) => call.questions);
  all.sort((a, b) => Number(b.answerable) - Number(a.answerable) || a.number - b.number);
  const key = (/** @type {Ask} */ { number }) => String(number);
  const newest = Math.max(0, ...all.filter((ask) => ask.answerable).map((ask) => ask.number));
  if (newest > lastAsked) {
    lastAsked = newest;
    find(document, "#questions").scrollTop = 0;
    hideInvitation();
  }
  const waiting = all.filter((ask) => ask.answerable);
  const count = waiting.length > 1 ? `${waiting.length} questions wait for you.` : "";
  write(find(document, "#waiting span"), count);
  find(document, "#waiting small").hidden = !waiting.some((ask) => ask.question.includes("#"));
  drawList(find(document, "#questions"), "question", all, key, drawQuestion);
}

/** @param {HTMLElement} section @param {CallScene} call @param {boolean} own @param {boolean} several */
function drawCall(section, call, own, several) {
  const order = (/** @type {CallRequest} */ order) => send({ order: [call.id, order] });
  const later = (/** @type {Scene} */ { calls }) => calls.find(({ id }) => id === call.id);
  section.ariaLabel = call.name;
  section.hidden = call.aside;
  const { verb, detail } = call.leaving;
  const isBrief = call.chosen && verb === "Hang up" && call.people.length <= 2;
  // It goes to the top, where a list that has been scrolled would hide it.
  if (isBrief && !section.classList.contains("brief")) find(document, "main").scrollTop = 0;
  section.classList.toggle("brief", isBrief);
  find(section, ".title").hidden = !several;
  write(find(section, "h2"), call.name);
  find(section, ".banner").hidden = own;
  drawBanner(find(section, ".banner"), call.banner);

  const choose = findButton(section, ".choose");
  choose.ariaPressed = String(call.chosen);
  choose.onclick = () => {
    send({ choose: call.id });
    focusTalk();
  };
  write(choose, call.chosen ? "You talk here" : "Talk here");

  find(section, ".regroup").hidden = call.regroup === null;
  write(find(section, ".regroup p"), call.regroup ?? "");
  findButton(section, ".regroup button").onclick = () => askToRegroup(call, send);

  const [invite, safety] = [findButton(section, ".invite"), findButton(section, ".safety")];
  invite.disabled = safety.disabled = !call.seated;
  const isAlone = call.seated && call.people.length === 1 && verb === "Hang up";
  find(section, ".lonely").hidden = !isAlone;
  invite.classList.toggle("primary", isAlone);
  invite.onclick = () => order("invite");
  safety.onclick = () => showSafetyCodes(call);
  const leave = findButton(section, ".leave");
  write(leave, verb);
  leave.onclick = () =>
    confirm({
      question: `${verb} ${call.name}?`,
      detail: hasOwnAlert(call.id) ? `Your alert still stands there. ${detail}` : detail,
      grave: { verb, act: () => order("leave") },
      applies: later,
    });
  notes.drawButtons(section, call);
  drawPeople(section, call, send);
}

/** @param {string} call */
function hasOwnAlert(call) {
  const cards = scene?.notes.cards.filter((card) => card.call === call) ?? [];
  return cards.some(({ choices }) => choices.some(({ request }) => request === "cancel_alert"));
}

/** @param {HTMLElement} card @param {Ask} ask */
function drawQuestion(card, { number, question, tally, answerable }) {
  card.ariaLabel = question;
  write(find(card, "strong"), question);
  write(find(card, "span"), tally);
  for (const yes of [true, false]) {
    const button = findButton(card, yes ? ".yes" : ".no");
    button.hidden = !answerable;
    button.onclick = () => send({ vote: { number, yes } });
  }
}
