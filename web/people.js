// The list of a call's people, and finding one of them.

import { focusTalk } from "./button.js";
import { confirm } from "./dialogs.js";
import { drawList, find, findAs, findButton, idOf, write } from "./draw.js";

/** @import { CallScene, MemberRow } from "./scene.js" */
/** @import { Send } from "./types.js" */

/** A list of up to this many is taken in at a glance. */
const FEW = 8;

/** @param {HTMLElement} section @param {CallScene} call @param {Send} send */
export function drawPeople(section, call, send) {
  const search = findAs(section, "input", HTMLInputElement);
  search.hidden = call.people.length <= FEW && !search.value;
  search.oninput = () => {
    drawPeople(section, call, send);
    // On a phone, what is found would lie below the fold.
    find(section, ".nobody").scrollIntoView({ block: "start" });
  };
  // Space must go back to talking.
  search.onkeydown = ({ key }) => {
    if (key === "Enter") focusTalk();
  };
  const words = plain(search.value).split(" ");
  const found = call.people.filter(({ name, spelling }) =>
    words.every((word) => `${plain(name)} ${spelling}`.includes(word)),
  );
  write(
    find(section, ".nobody"),
    search.value && !found.length ? "Nobody here has that name." : "",
  );
  drawList(find(section, ".people"), "person", found, idOf, (item, person) => {
    drawPerson(findButton(item, "button"), person, call, send);
  });
}

/** Without letter case, accents or apostrophes. @param {string} text */
function plain(text) {
  return text
    .normalize("NFKD")
    .replace(/[\u0300-\u036f'‘’ʼ]/g, "")
    .toLowerCase();
}

/** @param {HTMLButtonElement} button @param {MemberRow} person @param {CallScene} call @param {Send} send */
function drawPerson(button, person, call, send) {
  const { id, name, cited, callsign, holder, vouched_by, marks, me, speaking, away } = person;
  const notes = [holder && `keys with ${holder}`, vouched_by && `vouched for by ${vouched_by}`];
  write(find(button, ".holder"), notes.filter(Boolean).join(", "));
  write(find(button, ".name"), name);
  drawList(find(button, ".marks"), "mark", marks, String, (element, mark) => {
    element.dataset.mark = mark;
    write(element, mark);
  });
  button.classList.toggle("speaking", speaking);
  button.classList.toggle("urgent", marks.includes("urgent"));
  button.classList.toggle("away", away);
  button.disabled = me;
  const seated = call.people.filter((it) => !it.marks.includes("dropped"));
  const isTie = seated.length === 2 && seated.includes(person);
  const expel = { verb: "Expel", act: () => send({ order: [call.id, { expel: id }] }) };
  button.onclick = () =>
    confirm({
      question: callsign ? `Ring ${name}, or expel?` : `Expel ${cited} from ${call.name}?`,
      detail: isTie
        ? "In a call of two nobody can expel the other. Hang up, and start a new call."
        : "The members vote on an expulsion. An expelled device can never come back.",
      grave: isTie ? undefined : expel,
      other: callsign ? { verb: "Ring", act: () => send({ ring: callsign }) } : undefined,
      applies: ({ calls }) =>
        calls.some((now) => now.id === call.id && now.people.some((one) => one.id === id)),
    });
}
