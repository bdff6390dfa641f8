// Alerts, replay, the roll call and positions. The cards stay up whatever else is open.

import { interruptedAlert, orphanedAlert, wireAlert } from "./alert.js";
import { confirm, show } from "./dialogs.js";
import { drawList, find, findAs, findButton, idOf, write } from "./draw.js";
import { hint } from "./hint.js";
import { wireTexts } from "./texts.js";

/** @import { BoardScene, CallScene, Card, NoteRequest, NotesScene, Row, Scene } from "./scene.js" */
/** @import { Send, ShownCard } from "./types.js" */

/** How often a position that has not changed is given to the peer again. */
const REFIX_MS = 20_000;

const [talks, roll] = [
  findAs(document, "#talks", HTMLDialogElement),
  findAs(document, "#roll", HTMLDialogElement),
];

/** @type {NotesScene} */
export const NO_NOTES = {
  cards: [],
  boards: [],
  device: "",
  raised: null,
  sharing: false,
  position: "",
  wants_fix: false,
};

/** @param {Send} send @param {() => ShownCard[]} unsentOrders */
export function wireNotes(send, unsentOrders) {
  let notes = NO_NOTES;
  /** @type {Scene | undefined} */
  let scene;
  /** The origin of the call whose dialog is open, which a move does not change. */
  let opened = "";
  let watch = 0;
  let refix = 0;
  /** Why the browser gives no position. */
  let trouble = "";

  const board = () => notes.boards.find(({ origin }) => origin === opened);
  const ask = (/** @type {NoteRequest} */ request) =>
    send({ note: [board()?.call ?? null, request] });

  const texts = wireTexts(send);
  for (const dialog of [talks, roll]) findButton(dialog, ".close").onclick = () => dialog.close();
  wireAlert(find(document, "#tickets"), send);

  /** @param {HTMLDialogElement} dialog @param {BoardScene} of */
  function open(dialog, { origin }) {
    opened = origin;
    show(dialog, (scene) => scene.notes.boards.some((it) => it.origin === origin));
    drawDialogs();
  }

  /** @param {Card} card @returns {ShownCard} */
  function withActs(card) {
    const act = (/** @type {Card["choices"][0]} */ { verb, request }) =>
      request === "cancel_alert"
        ? confirmNow({
            question: "Cancel your alert?",
            detail: "Those who are in a call with you are told that it is over.",
            grave: { verb, act: () => send({ note: [null, request] }) },
            applies: (later) => later.notes.cards.some(({ id }) => id === card.id),
          })
        : send({ note: [card.call, request] });
    return { ...card, choices: card.choices.map((it) => ({ verb: it.verb, act: () => act(it) })) };
  }

  /** The page's own come after the alerts. */
  function drawCards() {
    if (!scene) return;
    const theirs = notes.cards.map(withActs);
    const cards = [...orphanedAlert(), ...interruptedAlert(scene, send), ...theirs];
    const unsent = [...unsentOrders(), ...texts.cards(scene)];
    cards.splice(cards.findLastIndex(({ mood }) => mood === "bad") + 1, 0, ...unsent);
    const pile = find(document, "#cards");
    const isNew = cards[0]?.id !== pile.firstElementChild?.getAttribute("data-key");
    write(find(document, "#pile"), cards.length > 1 ? `${cards.length} alerts and messages` : "");
    drawList(pile, "note", cards, idOf, drawCard);
    if (isNew) pile.scrollTop = 0;
  }

  /** @param {HTMLElement} element @param {ShownCard} card */
  function drawCard(element, { mood, headline, detail, choices }) {
    element.dataset.mood = mood;
    element.role = mood === "bad" ? "alert" : "status";
    write(find(element, "strong"), headline);
    write(find(element, "bdi"), detail);
    element.querySelectorAll("button").forEach((button, at) => {
      const choice = choices[at];
      button.hidden = !choice;
      button.dataset.means = choice?.verb ?? "";
      write(button, choice?.verb ?? "");
      button.onclick = () => {
        choice?.act();
        drawCards();
      };
    });
  }

  // Typing goes on in a box that has just been taken away.
  addEventListener("input", drawCards);
  // An alert's words go on a card once their question has been taken down.
  addEventListener("close", drawCards, true);

  /** @param {HTMLElement} element @param {Row} row */
  function drawRow(element, { who, detail }) {
    write(find(element, ".who"), who);
    write(find(element, ".when"), detail);
  }

  function drawDialogs() {
    const shown = board();
    if (!shown) return;
    if (talks.open) drawTalks(shown);
    if (roll.open) drawRoll(shown);
  }

  /** @param {BoardScene} shown */
  function drawTalks(shown) {
    write(find(talks, "h2"), `Said on ${shown.name}`);
    find(talks, ".none").hidden = shown.talks.length > 0;
    drawList(find(talks, "ul"), "transmission", shown.talks, idOf, (element, talk) => {
      drawRow(element, talk);
      const [play, again] = [findButton(element, ".play"), findButton(element, ".again")];
      play.ariaPressed = String(talk.playing);
      write(find(play, ".verb"), talk.playing ? "Stop" : "Play");
      play.onclick = () => {
        ask(talk.playing ? "stop_replay" : { replay: talk.number });
        const isLive = scene?.calls.some(({ people }) =>
          people.some((it) => it.speaking && !it.me),
        );
        if (isLive && !talk.playing) hint("Live speech comes first. Play it when nobody speaks.");
      };
      again.hidden = !talk.mine;
      again.onclick = () => ask({ say_again: talk.number });
    });
  }

  /** @param {BoardScene} shown */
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
    /** @param {Scene} next */
    draw(next) {
      [scene, notes] = [next, next.notes];
      texts.draw(notes);
      drawCards();
      drawDialogs();
      followPosition();
    },

    /** The buttons in a call's section. @param {HTMLElement} section @param {CallScene} call */
    drawButtons(section, { id, name }) {
      const own = notes.boards.find(({ call }) => call === id);
      if (!own) return;
      write(
        findButton(section, ".texts"),
        own.unread
          ? `Texts (${own.unread}${own.earlier && own.unread === own.texts.length ? "+" : ""})`
          : "Texts",
      );
      findButton(section, ".texts").onclick = () => texts.open(own);
      findButton(section, ".talks").onclick = () => open(talks, own);
      findButton(section, ".roll").onclick = () => open(roll, own);
      wireAlert(section, send, { id, name });
    },

    handleRefusal: texts.handleRefusal,
  };
}

/** A card is in reach while a dialog is open, so its question takes that one's place. @type {typeof confirm} */
function confirmNow(asking) {
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  confirm(asking);
}
