// A call's texts, and the box to write one. A text is read only once all of it has been in sight.

import { show } from "./dialogs.js";
import {
  discard,
  doubtSent,
  draftOf,
  keepDraft,
  noteSent,
  settle,
  takeBack,
  unsent,
} from "./drafts.js";
import { drawList, find, findAs, findButton, idOf, write } from "./draw.js";

/** @import { Words } from "./drafts.js" */
/** @import { BoardScene, NoteRequest, NotesScene, Scene } from "./scene.js" */
/** @import { Send, ShownCard } from "./types.js" */

/** So near to its end, the list follows new texts. */
const NEAR_PX = 8;

const dialog = findAs(document, "#texts", HTMLDialogElement);
const [list, input] = [find(dialog, "ul"), findAs(dialog, "input", HTMLInputElement)];

/** @param {Send} send */
export function wireTexts(send) {
  /** @type {BoardScene[]} */
  let boards = [];
  /** Whose the page is. Until a peer has said so, no kept words are shown. */
  let device = "";
  /** The call whose texts were last opened. A move does not change its origin. */
  let opened = { origin: "", name: "" };
  /** Whether the person has left the list at its end, and where the page itself last put it. */
  let [follows, placed] = [true, 0];
  /** The rows whose start has been in sight. @type {WeakSet<Element>} */
  const begun = new WeakSet();

  const board = () => boards.find(({ origin }) => origin === opened.origin);
  /** @param {BoardScene} on @param {NoteRequest} request */
  const ask = (on, request) => send({ note: [on.call, request] });

  /** @param {BoardScene} on @param {string} text */
  function sendText(on, text) {
    noteSent(on, text);
    ask(on, { text });
  }

  findButton(dialog, ".close").onclick = () => dialog.close();
  findAs(dialog, "form", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    const shown = board();
    if (!shown) return;
    sendText(shown, input.value);
    keepDraft(opened, "");
    drawDraft();
    // Or the next words would go to the Send button.
    input.focus();
  };
  input.oninput = () => keepDraft(opened, input.value);
  list.onscroll = () => {
    if (list.scrollTop !== placed) {
      placed = list.scrollTop;
      follows = placed + list.clientHeight >= list.scrollHeight - NEAR_PX;
    }
    markSeen();
  };
  for (const frame of [dialog, document.body]) frame.addEventListener("scroll", markSeen);
  new ResizeObserver(follow).observe(list);
  doubtSent();

  function drawDraft() {
    if (input.value !== draftOf(opened.origin)) input.value = draftOf(opened.origin);
  }

  /** Goes to the end, but passes over nothing that is unread. */
  function follow() {
    if (!dialog.open) return;
    if (follows) {
      const first = list.querySelector(".unread")?.getBoundingClientRect().top ?? Infinity;
      const wanted = list.scrollTop + first - list.getBoundingClientRect().top;
      const end = list.scrollHeight - list.clientHeight;
      list.scrollTop = Math.min(wanted, end);
      // With more than fits, the rest waits for the person.
      [follows, placed] = [wanted >= end - NEAR_PX, list.scrollTop];
    }
    markSeen();
  }

  function markSeen() {
    const shown = board();
    if (!shown || !dialog.open || document.hidden) return;
    const frames = [list, dialog, document.body].map((it) => it.getBoundingClientRect());
    const isInSight = (/** @type {number} */ y) =>
      frames.every(({ top, bottom }) => top <= y && y <= bottom);
    for (const row of list.querySelectorAll(".unread")) {
      const { top, bottom } = find(row, ".words").getBoundingClientRect();
      if (isInSight(top)) begun.add(row);
      if (!begun.has(row) || !isInSight(bottom)) continue;
      row.classList.remove("unread");
      ask(shown, { read: row.getAttribute("data-key") ?? "" });
    }
  }

  function draw() {
    drawDraft();
    const shown = board();
    if (!shown || !dialog.open) return;
    write(find(dialog, "h2"), `Texts on ${shown.name}`);
    write(find(dialog, ".earlier"), shown.earlier ?? "");
    drawList(list, "text", shown.texts, idOf, (element, text) => {
      write(find(element, ".who"), text.who);
      write(find(element, ".when"), text.detail);
      write(find(element, ".words"), text.text);
      element.classList.toggle("mine", text.mine);
      element.classList.toggle("unread", !text.read);
      findButton(element, "button").hidden = !text.again;
      findButton(element, "button").onclick = () => {
        ask(shown, { text_again: text.id });
        input.focus();
      };
    });
    follow();
  }

  /** @param {Words} words @param {Scene} scene @returns {ShownCard} */
  function cardOf({ id, origin, name, text, state }, { desk, ending }) {
    const on = boards.find((it) => it.origin === origin);
    const hasEnded = !on && !ending && !desk?.channels.some((it) => it.name === name);
    const where = hasEnded ? ", and its call has ended" : ` on ${name}`;
    const again = (/** @type {BoardScene} */ on) => {
      discard(id);
      sendText(on, text);
    };
    return {
      id,
      mood: "doubtful",
      headline: `${state === "draft" ? "You have NOT sent this" : "This text may NOT have been sent"}${where}:`,
      detail: text,
      choices: [
        on
          ? { verb: "Send again", act: () => again(on) }
          : { verb: "Copy", act: () => navigator.clipboard.writeText(text).catch(() => {}) },
        { verb: "Discard", act: () => discard(id) },
      ],
    };
  }

  return {
    /** @param {BoardScene} of */
    open(of) {
      [opened, follows] = [of, true];
      show(dialog, (scene) => scene.notes.boards.some((it) => it.origin === of.origin));
      draw();
      input.focus();
    },

    /** With no `device`, there is no peer. @param {NotesScene} notes */
    draw(notes) {
      boards = notes.boards;
      if (!notes.device) doubtSent();
      else {
        if (device && device !== notes.device) for (const form of document.forms) form.reset();
        device = notes.device;
        settle(notes);
      }
      draw();
    },

    /** One for each text that is unsent, and in no box. @param {Scene} scene */
    cards: (scene) => (device ? unsent(boards).map((words) => cardOf(words, scene)) : []),

    handleRefusal() {
      takeBack();
      drawDraft();
    },
  };
}
