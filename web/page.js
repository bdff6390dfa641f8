// Draws each scene that the peer sends, and sends back what the person does.

import { wireButton } from "./button.js";
import { drawDesk, drawRing } from "./desk.js";
import {
  confirm,
  hideInvitation,
  READING_MS,
  showInvitation,
  showSafetyCodes,
  updateDialogs,
} from "./dialogs.js";
import { drawBanner, drawList, find, findButton, write } from "./draw.js";
import { connect } from "./line.js";
import { Sound } from "./sound.js";

/** @import { Ask, Banner, Call, Order, Person, Scene, Send, Word } from "./scene.js" */

/** How long the reason for a failed act stays up. */
const PROBLEM_MS = 8000;
/** The peer repeats the scene every second. After this long, the last one cannot be trusted. */
const STALE_MS = 4000;
/** @type {Banner} */
const LOST = {
  mood: "bad",
  headline: "Muster is not answering",
  detail: "Nobody can hear you through this page. If Muster was restarted, use its new page.",
};
/** @type {Banner} */
const NO_KEY = {
  mood: "doubtful",
  headline: "This address has no key",
  detail: "The command “muster page” prints the whole address.",
};

// The secret leaves the address bar, where it could be read over a shoulder, but survives a reload.
if (location.hash) sessionStorage.setItem("secret", location.hash.slice(1));
history.replaceState(null, "", "/");
addEventListener("hashchange", () => location.reload());
const secret = sessionStorage.getItem("secret") ?? "";

const trouble = find(document, "#trouble");
const sound = new Sound(secret, (text) => {
  trouble.hidden = !text;
  write(find(trouble, "p"), text);
});
findButton(trouble, "button").onclick = () => sound.start();

const line = /^\w+\.\w+$/.test(secret) ? connect("/scene", secret, handle, () => end(LOST)) : null;
/** @type {Send} */
const send = (act) => line?.send(JSON.stringify(act));
const drawButton = wireButton(send);

/** Unset while there is no peer. @type {Scene | undefined} */
let scene;
let problem = "";
let problemTimer = 0;
let staleTimer = 0;
/** Which questions are on the page, and since when. */
let questions = { ids: "", since: 0 };
/** The first one that waits for an answer. @type {Element | null | undefined} */
let asked;

if (!line) end(NO_KEY);
document.addEventListener("visibilitychange", stayAwake);

/** @param {string | ArrayBuffer} data */
function handle(data) {
  /** @type {Word} */
  const word = JSON.parse(String(data));
  if ("invitation" in word) return showInvitation(word.invitation);
  if ("problem" in word) {
    clearTimeout(problemTimer);
    problemTimer = window.setTimeout(tellProblem, PROBLEM_MS, "");
    return tellProblem(word.problem);
  }
  if (word.scene.ending) {
    line?.close();
    return end(word.scene.ending);
  }
  clearTimeout(staleTimer);
  staleTimer = window.setTimeout(end, STALE_MS, LOST);
  const first = !scene;
  scene = word.scene;
  draw(scene);
  if (first) {
    findButton(document, "#talk").focus();
    // Also when it is not needed yet, so that the browser does not ask in the middle of a ring.
    sound.start();
    stayAwake();
  } else sound.setNeeded(scene.sound);
}

/** Takes down everything that could pass for a live call. @param {Banner} why */
function end(why) {
  clearTimeout(staleTimer);
  if (scene) sound.stop();
  scene = undefined;
  const nothing = { me: "", desk: null, ring: null, standby: null, calls: [], sound: false };
  draw({ ...nothing, button: { ...why, state: "useless" }, notices: [], ending: why });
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
function draw({ me, button, desk, ring, standby, calls, notices, ending }) {
  const chosen =
    ending ?? ring ?? standby ?? (calls.find((call) => call.chosen) ?? calls[0])?.banner;
  document.title = chosen ? `${chosen.headline} · Muster` : "Muster";
  write(find(document, "#me"), me);
  find(document, "#controls").hidden = ending !== null;
  for (const [id, banner] of Object.entries({ ending, standby })) {
    find(document, `#${id}`).hidden = banner === null;
    if (banner) drawBanner(find(document, `#${id}`), banner);
  }
  drawDesk(desk, send);
  drawButton(button);
  const texts = [...new Set([problem, ...notices])].filter(Boolean);
  drawList(find(document, "#notices"), "notice", texts, String, write);
  const ids = calls.flatMap((call) => call.questions.map(idOf)).join();
  if (ids !== questions.ids) questions = { ids, since: performance.now() };
  drawList(find(document, "#calls"), "call", calls, idOf, (section, call) => {
    drawCall(section, call, calls.length > 1);
  });
  const asking = document.querySelector(".yes:not([hidden])")?.parentElement;
  if (asking && asking !== asked) {
    hideInvitation();
    asking.scrollIntoView({ block: "nearest" });
  }
  asked = asking;
  updateDialogs(calls);
  drawRing(ring, send);
}

/** @param {HTMLElement} section @param {Call} call @param {boolean} several */
function drawCall(section, call, several) {
  const order = (/** @type {Order} */ order) => send({ order: [call.id, order] });
  section.ariaLabel = call.name;
  section.hidden = call.folded;
  write(find(section, "h2"), call.name);
  drawBanner(find(section, ".banner"), call.banner);

  const choose = findButton(section, ".choose");
  choose.hidden = !several;
  choose.ariaPressed = String(call.chosen);
  choose.onclick = () => send({ choose: call.id });
  write(choose, call.chosen ? "You talk here" : "Talk here");

  find(section, ".regroup").hidden = call.regroup === null;
  write(find(section, ".regroup p"), call.regroup ?? "");
  findButton(section, ".regroup button").onclick = () =>
    confirm(`Regroup ${call.name}?`, call.regroup ?? "", {
      verb: "Regroup",
      act: () => order("regroup"),
    });

  const [invite, safety] = [findButton(section, ".invite"), findButton(section, ".safety")];
  invite.disabled = safety.disabled = !call.seated;
  invite.onclick = () => order("invite");
  safety.onclick = () => showSafetyCodes(call);
  const [leave, { verb, detail }] = [findButton(section, ".leave"), call.leaving];
  write(leave, verb);
  leave.onclick = () =>
    confirm(`${verb} ${call.name}?`, detail, { verb, act: () => order("leave") });

  // A long list scrolls, so the speakers are named above it too.
  const speakers = call.people.filter((person) => person.speaking).map(({ name }) => name);
  const summary = speakers.length ? `Speaking: ${speakers.join(", ")}` : "Nobody is speaking";
  write(find(section, ".speakers"), call.seated ? summary : "");
  drawList(find(section, ".questions"), "question", call.questions, idOf, (card, ask) => {
    drawQuestion(card, ask, order);
  });
  drawList(find(section, ".people"), "person", call.people, idOf, (item, person) => {
    drawPerson(findButton(item, "button"), person, order);
  });
}

/** @param {HTMLElement} card @param {Ask} ask @param {(order: Order) => void} order */
function drawQuestion(card, { id, question, tally, answerable }, order) {
  card.ariaLabel = question;
  write(find(card, "strong"), question);
  write(find(card, "span"), tally);
  for (const yes of [true, false]) {
    const button = findButton(card, yes ? ".yes" : ".no");
    button.hidden = !answerable;
    button.onclick = () => {
      if (performance.now() - questions.since > READING_MS) order({ vote: { yes, about: id } });
    };
  }
}

/** @param {HTMLButtonElement} button @param {Person} person @param {(order: Order) => void} order */
function drawPerson(button, { id, name, callsign, marks, me, speaking, away }, order) {
  write(find(button, ".name"), name);
  drawList(find(button, ".marks"), "mark", marks, String, (element, mark) => {
    element.className = mark;
    write(element, mark);
  });
  button.classList.toggle("speaking", speaking);
  button.classList.toggle("away", away);
  button.disabled = me;
  const detail = "The members vote on an expulsion. An expelled device can never come back.";
  const expel = { verb: "Expel", act: () => order({ expel: id }) };
  button.onclick = () => {
    if (callsign === null) return confirm(`Expel ${name}?`, detail, expel);
    const ring = { verb: "Ring", act: () => send({ ring: callsign }) };
    confirm(`Ring ${name}, or expel?`, detail, expel, ring);
  };
}

/** @param {{id: string}} item */
function idOf(item) {
  return item.id;
}
