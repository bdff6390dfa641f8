// What is not a call: the channels' tiles, tickets, ringing somebody, and a ring that is under way.

import { focusTalk } from "./button.js";
import { confirm, show } from "./dialogs.js";
import { drawBanner, drawList, find, findAs, findButton, write } from "./draw.js";
import { drawMixer } from "./mixer.js";

/** @import { Desk, RingScene, Tile } from "./scene.js" */
/** @import { Send } from "./types.js" */

const dial = findAs(document, "#dial", HTMLDialogElement);
const ringing = findAs(document, "#ringing", HTMLDialogElement);
const entry = findAs(document, "#entry", HTMLDialogElement);
const whom = findAs(dial, "input", HTMLInputElement);

/** Which ring is up. */
let shown = 0;

/** @param {Desk | null} desk @param {Send} send */
export function drawDesk(desk, send) {
  find(document, "#desk").hidden = desk === null;
  if (!desk) return;
  const name = (/** @type {Tile} */ tile) => tile.name;
  drawList(find(document, "#channels"), "channel", desk.channels, name, (button, tile) => {
    drawTile(button, tile, send);
  });
  drawMixer(desk.channels, send);

  const [opener, missed] = [findButton(document, "#ring"), desk.missed.length];
  write(find(opener, ".state"), missed ? `${missed} missed` : "One person");
  opener.dataset.mood = missed ? "doubtful" : "calm";
  opener.onclick = () => {
    show(dial, (scene) => scene.desk);
    whom.select();
  };
  /** @param {string} name */
  const ring = (name) => {
    dial.close();
    send({ ring: name });
  };
  findAs(dial, "form", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    ring(whom.value);
  };
  findButton(dial, ".close").onclick = () => dial.close();
  find(dial, ".missed").hidden = !missed;
  findButton(dial, ".clear").onclick = () => {
    send({ dial: "clear_missed" });
    whom.focus();
  };
  const callsign = (/** @type {{callsign: string}} */ one) => one.callsign;
  drawList(find(dial, "ul"), "missed", desk.missed, callsign, (item, one) => {
    write(find(item, "bdi"), one.text);
    findButton(item, "button").ariaLabel = `Ring back ${one.callsign}`;
    findButton(item, "button").onclick = () => ring(one.callsign);
  });
}

/** Calls by ticket. @param {Send} send */
export function wireTickets(send) {
  const ticket = findAs(entry, "input", HTMLInputElement);
  findButton(document, "#start").onclick = () => send("start");
  findButton(document, "#enter").onclick = () => {
    ticket.value = "";
    show(entry, (scene) => !scene.ending);
  };
  findButton(entry, ".close").onclick = () => entry.close();
  findAs(entry, "form", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    entry.close();
    send({ ticket: ticket.value });
    focusTalk();
  };
}

/** @param {HTMLElement} button @param {Tile} tile @param {Send} send */
function drawTile(button, tile, send) {
  const { name, mood, state, place, call, chosen, also, speaking } = tile;
  write(find(button, "bdi"), name);
  write(find(button, ".state"), state);
  // Where there is no room for both, the callsign has a line of its own.
  const cut = tile.note.indexOf(": ") + 1 || tile.note.length;
  write(find(button, ".note .when"), tile.note.slice(0, cut));
  write(find(button, ".note .who"), tile.note.slice(cut));
  write(find(button, ".heard"), tile.heard ?? "");
  button.classList.toggle("muted", tile.muted);
  Object.assign(button.dataset, { mood, place });
  button.classList.toggle("speaking", speaking);
  button.ariaPressed = place === "in" ? String(chosen || also) : null;
  button.ariaHasPopup = place === "waiting" ? "dialog" : null;
  button.onclick = () => {
    focusTalk();
    if (call === null) return send({ join: name });
    if (place === "in") return send({ choose: call });
    confirm({
      question: `${name} has no call yet`,
      detail: "If you open it, everybody in reach who waits for it joins you.",
      grave: { verb: "Stay out", act: () => send({ order: [call, "leave"] }) },
      other: { verb: "Open", act: () => send({ open_channel: name }) },
      applies: ({ desk }) => desk?.channels.some((it) => it.name === name && it.place === place),
    });
  };
}

/**
 * A ring takes the place of whatever covers the calls. No button of it gets the keyboard, so that
 * Space goes on talking and never answers.
 * @param {RingScene | null} ring @param {Send} send
 */
export function drawRing(ring, send) {
  if (!ring) return;
  const { id, answerable, refusal } = ring;
  drawBanner(find(ringing, ".banner"), ring);
  const [answer, decline] = [findButton(ringing, ".answer"), findButton(ringing, ".decline")];
  answer.dataset.means = decline.dataset.means = String(id);
  answer.hidden = !answerable;
  answer.onclick = () => send({ dial: { answer: id } });
  write(decline, refusal);
  decline.onclick = () => send({ dial: { decline: id } });
  if (ringing.open && id === shown) return;
  shown = id;
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  show(ringing, (scene) => scene.ring);
  ringing.focus();
  // Opening it has scrolled to its first button.
  ringing.scrollTop = 0;
}
