// Alerts, texts, replay, the roll call and positions. The cards stay up whatever else is open.

import { wireAlert } from "./alert.js";
import { confirm, show } from "./dialogs.js";
import { draftOf, keepDraft, noteSent, settle, takeBack } from "./drafts.js";
import { drawList, find, findAs, findButton, idOf, write } from "./draw.js";

/** @import { Board, Call, Card, NoteRequest, Notes, Row, Send } from "./scene.js" */

/** How often a position that has not changed is given to the peer again. */
const REFIX_MS = 20_000;

const [texts, talks, roll] = [
  findAs(document, "#texts", HTMLDialogElement),
  findAs(document, "#talks", HTMLDialogElement),
  findAs(document, "#roll", HTMLDialogElement),
];
const input = findAs(texts, "input", HTMLInputElement);

/** @type {Notes} */
export const NO_NOTES = {
  cards: [],
  boards: [],
  device: "",
  raised: null,
  sharing: false,
  position: "",
  wants_fix: false,
};

/** @param {Send} send */
export function wireNotes(send) {
  let notes = NO_NOTES;
  /** The origin of the call whose dialog is open, which a move does not change. */
  let opened = "";
  let watch = 0;
  let refix = 0;
  /** Why the browser gives no position. */
  let trouble = "";

  const board = () => notes.boards.find(({ origin }) => origin === opened);
  const ask = (/** @type {NoteRequest} */ request) =>
    send({ note: [board()?.call ?? null, request] });

  for (const dialog of [texts, talks, roll])
    findButton(dialog, ".close").onclick = () => dialog.close();
  findAs(texts, "form", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    noteSent(opened, input.value, board()?.texts.map(idOf) ?? []);
    ask({ text: input.value });
    drawDraft();
    // Or the next words would go to the Send button.
    input.focus();
  };
  input.oninput = () => keepDraft(opened, input.value);
  wireAlert(find(document, "#tickets"), send);
  takeBack();

  function drawDraft() {
    if (input.value !== draftOf(opened)) input.value = draftOf(opened);
  }

  /** @param {HTMLDialogElement} dialog @param {Board} of */
  function open(dialog, { origin }) {
    opened = origin;
    drawDraft();
    show(dialog, (scene) => scene.notes.boards.some((it) => it.origin === origin));
    drawDialogs();
    if (dialog !== texts) return;
    find(texts, "ul").scrollTop = find(texts, "ul").scrollHeight;
    input.focus();
  }

  /** @param {HTMLElement} element @param {Card} card */
  function drawCard(element, { call, mood, headline, detail, choices }) {
    element.dataset.mood = mood;
    element.role = mood === "bad" ? "alert" : "status";
    write(find(element, "strong"), headline);
    write(find(element, "bdi"), detail);
    element.querySelectorAll("button").forEach((button, at) => {
      const choice = choices[at];
      button.hidden = !choice;
      button.dataset.means = choice?.verb ?? "";
      write(button, choice?.verb ?? "");
      if (!choice) return;
      const act = () =>
        send({ note: [choice.request === "cancel_alert" ? null : call, choice.request] });
      const grave = { verb: choice.verb, act };
      const question = {
        question: "Cancel your alert?",
        detail: "Everybody is told that it is over.",
        grave,
      };
      const applies = (/** @type {{notes: Notes}} */ later) =>
        later.notes.cards.some(({ id }) => id === element.dataset.key);
      button.onclick =
        choice.request === "cancel_alert" ? () => confirmNow({ ...question, applies }) : act;
    });
  }

  /** @param {HTMLElement} element @param {Row} row */
  function drawRow(element, { who, detail }) {
    write(find(element, ".who"), who);
    write(find(element, ".when"), detail);
  }

  function drawDialogs() {
    const shown = board();
    if (!shown) return;
    if (texts.open) drawTexts(shown);
    if (talks.open) drawTalks(shown);
    if (roll.open) drawRoll(shown);
  }

  /** @param {Board} shown */
  function drawTexts(shown) {
    const list = find(texts, "ul");
    const isAtEnd = list.scrollTop + list.clientHeight >= list.scrollHeight - 8;
    write(find(texts, "h2"), `Texts on ${shown.name}`);
    write(find(texts, ".earlier"), shown.earlier ?? "");
    drawList(list, "text", shown.texts, idOf, (element, text) => {
      drawRow(element, text);
      element.classList.toggle("mine", text.mine);
      write(find(element, ".words"), text.text);
      findButton(element, "button").hidden = !text.again;
      findButton(element, "button").onclick = () => {
        ask({ text_again: text.id });
        input.focus();
      };
    });
    if (isAtEnd) list.scrollTop = list.scrollHeight;
    const last = shown.texts.at(-1);
    if (last && shown.unread > 0 && !document.hidden) ask({ read: last.id });
  }

  /** @param {Board} shown */
  function drawTalks(shown) {
    write(find(talks, "h2"), `Said on ${shown.name}`);
    find(talks, ".none").hidden = shown.talks.length > 0;
    drawList(find(talks, "ul"), "transmission", shown.talks, idOf, (element, talk) => {
      drawRow(element, talk);
      const [play, again] = [findButton(element, ".play"), findButton(element, ".again")];
      play.ariaPressed = String(talk.playing);
      write(find(play, ".verb"), talk.playing ? "Stop" : "Play");
      play.onclick = () => ask(talk.playing ? "stop_replay" : { replay: talk.number });
      again.hidden = !talk.mine;
      again.onclick = () => ask({ say_again: talk.number });
    });
  }

  /** @param {Board} shown */
  function drawRoll(shown) {
    write(find(roll, "h2"), `Roll call on ${shown.name}`);
    write(
      find(roll, ".tally"),
      shown.roll ?? "Everybody is asked to answer, and you see who has not.",
    );
    const call = findButton(roll, ".ask");
    write(call, shown.roll ? "Call it again" : "Call the roll");
    call.onclick = () => ask("roll_call");
    findButton(roll, ".end").hidden = !shown.roll;
    findButton(roll, ".end").onclick = () => ask("end_roll_call");
    find(roll, "#missing-title").hidden = shown.missing.length === 0;
    drawList(find(roll, ".missing"), "row", shown.missing, idOf, drawRow);
    find(roll, "#unaware-title").hidden = shown.unaware.length === 0;
    drawList(find(roll, ".unaware"), "row", shown.unaware, idOf, drawRow);
    drawList(find(roll, ".places"), "row", shown.places, idOf, drawRow);
    write(find(roll, ".position"), `${notes.position} ${trouble}`);
    const share = findButton(roll, ".share");
    share.ariaPressed = share.dataset.means = String(notes.sharing);
    write(share, notes.sharing ? "Stop sending my position" : "Send my position");
    share.onclick = () => ask({ share: { on: !notes.sharing } });
  }

  /** @param {GeolocationPosition} fix */
  function takeFix({ coords: { latitude, longitude, altitude, accuracy }, timestamp }) {
    trouble = "";
    const age = Math.max(0, Math.round((Date.now() - timestamp) / 1000));
    send({ note: [null, { fix: { latitude, longitude, height: altitude, accuracy, age } }] });
  }

  /** The browser is asked only while the person has turned positions on. */
  function followPosition() {
    if (notes.wants_fix === (refix !== 0)) return;
    const fail = (/** @type {GeolocationPositionError} */ { message }) => {
      trouble = `This browser gives none: ${message}.`;
      drawDialogs();
    };
    const options = { enableHighAccuracy: true };
    clearInterval(refix);
    if (refix) navigator.geolocation.clearWatch(watch);
    [refix, trouble] = [0, ""];
    if (!notes.wants_fix) return;
    watch = navigator.geolocation.watchPosition(takeFix, fail, options);
    refix = window.setInterval(
      () => navigator.geolocation.getCurrentPosition(takeFix, fail, options),
      REFIX_MS,
    );
  }

  return {
    /** @param {Notes} next */
    draw(next) {
      const isNew = next.cards[0]?.id !== notes.cards[0]?.id;
      notes = next;
      if (settle(notes)) for (const form of document.forms) form.reset();
      drawDraft();
      write(
        find(document, "#pile"),
        notes.cards.length > 1 ? `${notes.cards.length} alerts and messages` : "",
      );
      drawList(find(document, "#cards"), "note", notes.cards, idOf, drawCard);
      if (isNew) find(document, "#cards").scrollTop = 0;
      drawDialogs();
      followPosition();
    },

    /** The buttons in a call's section. @param {HTMLElement} section @param {Call} call */
    drawButtons(section, { id, name }) {
      const own = notes.boards.find(({ call }) => call === id);
      if (!own) return;
      write(
        findButton(section, ".texts"),
        own.unread
          ? `Texts (${own.unread}${own.earlier && own.unread === own.texts.length ? "+" : ""})`
          : "Texts",
      );
      findButton(section, ".texts").onclick = () => open(texts, own);
      findButton(section, ".talks").onclick = () => open(talks, own);
      findButton(section, ".roll").onclick = () => open(roll, own);
      wireAlert(section, send, { id, name });
    },

    /** The peer has refused the last act, or may never have got it. Says if that may cost a text. */
    handleProblem() {
      const isAny = takeBack();
      drawDraft();
      return isAny;
    },
  };
}

/** A card is in reach while a dialog is open, so its question takes that one's place. @type {typeof confirm} */
function confirmNow(asking) {
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  confirm(asking);
}
