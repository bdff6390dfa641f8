// Alerts, texts, replay, the roll call and positions. The cards stay up whatever else is open.

import { confirm, show } from "./dialogs.js";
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

/** @param {Send} send */
export function wireNotes(send) {
  /** @type {Notes} */
  let notes = { cards: [], boards: [], sharing: false, position: "", wants_fix: false };
  /** The origin of the call whose dialog is open, which a move does not change. */
  let opened = "";
  /** The text that was sent last. It comes back if the peer refuses it. */
  let unsent = "";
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
    [unsent, input.value] = [input.value, ""];
    ask({ text: unsent });
  };

  /** @param {HTMLDialogElement} dialog @param {Board} of */
  function open(dialog, { origin }) {
    // A draft must not go to another call than it was written for.
    if (opened !== origin) input.value = "";
    opened = origin;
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
      const act = () => send({ note: [call, choice.request] });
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
    drawList(list, "text", shown.texts, idOf, (element, text) => {
      drawRow(element, text);
      element.classList.toggle("mine", text.mine);
      write(find(element, ".words"), text.text);
      findButton(element, "button").hidden = !text.again;
      findButton(element, "button").onclick = () => ask({ text_again: text.id });
    });
    if (isAtEnd) list.scrollTop = list.scrollHeight;
    const last = shown.texts.at(-1);
    if (last?.mine && last.text === unsent) unsent = "";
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
      drawList(find(document, "#cards"), "note", notes.cards, idOf, drawCard);
      if (isNew) find(document, "#cards").scrollTop = 0;
      drawDialogs();
      followPosition();
    },

    /** The buttons in a call's section. @param {HTMLElement} section @param {Call} call */
    drawButtons(section, { id, name }) {
      const own = notes.boards.find(({ call }) => call === id);
      if (!own) return;
      write(findButton(section, ".texts"), own.unread ? `Texts (${own.unread})` : "Texts");
      findButton(section, ".texts").onclick = () => open(texts, own);
      findButton(section, ".talks").onclick = () => open(talks, own);
      findButton(section, ".roll").onclick = () => open(roll, own);
      findButton(section, ".alert").onclick = () =>
        confirm({
          question: `Raise an alert on ${name}?`,
          detail:
            "It sounds for everybody until they acknowledge it. Your microphone stays as it is.",
          grave: { verb: "Raise the alert", act: () => send({ note: [id, "alert"] }) },
          applies: ({ calls }) => calls.some((call) => call.id === id),
        });
    },

    /** The peer has refused the last act, or may never have got it. */
    handleProblem() {
      if (!input.value) input.value = unsent;
      unsent = "";
    },
  };
}

/** A card is in reach while a dialog is open, so its question takes that one's place. @type {typeof confirm} */
function confirmNow(asking) {
  for (const dialog of [texts, talks, roll]) dialog.close();
  confirm(asking);
}
