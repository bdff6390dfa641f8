// What covers the page: a question before a step that cannot be undone, a ticket, a safety code.

import { drawList, find, findAs, findButton, write } from "./draw.js";

/** @import { CallScene, Invitation, Scene } from "./scene.js" */
/** @typedef {{verb: string, act: (typed: string) => void}} Choice */

/** @typedef {(scene: Scene) => unknown} Applies Whether a dialog still makes sense. */

const [confirmation, invitation, safety] = [
  findAs(document, "#confirm", HTMLDialogElement),
  findAs(document, "#invitation", HTMLDialogElement),
  findAs(document, "#safety", HTMLDialogElement),
];
const typed = findAs(confirmation, "input", HTMLInputElement);
/** Takes the words in that box as they change, and "" once the person has answered. */
let keep = (/** @type {string} */ _words) => {};
typed.oninput = () => keep(typed.value.trim());
typed.onkeydown = (event) => {
  if (event.key !== "Enter" || event.repeat || event.isComposing) return;
  event.preventDefault();
  findButton(confirmation, ".danger").click();
};
// A phone's keys would cover the answers, so they come up only for a tap on the box.
typed.onpointerdown = () => {
  if (typed.inputMode !== "none") return;
  typed.inputMode = "text";
  typed.blur();
};
confirmation.addEventListener("submit", () => keep(""));
addEventListener("keydown", ({ key }) => key === "Escape" && confirmation.open && keep(""));
/** The call whose codes are up, as it was then. @type {CallScene | undefined} */
let compared;

/** That of the dialog that is open. @type {Applies} */
let applies = () => true;

/** Where the keyboard goes back to. @type {Element | null} */
let opener = null;

for (const dialog of document.querySelectorAll("dialog")) {
  dialog.onclose = () => {
    if (opener instanceof HTMLElement && !document.querySelector("dialog[open], #talk:focus"))
      opener.focus();
  };
  if (dialog.role === "alertdialog") continue;
  addEventListener("keydown", ({ key }) => key === "Escape" && dialog.close());
}

/**
 * Not as a modal, which would put the talk button out of reach.
 * @param {HTMLDialogElement} dialog @param {Applies} condition It closes when this fails.
 */
export function show(dialog, condition) {
  if (document.querySelector("dialog[open]")) return;
  applies = condition;
  // After a tap, Space must talk again, and not press the same button.
  opener = document.querySelector("button:focus-visible") ?? find(document, "#talk");
  dialog.show();
}

/**
 * `grave` is what cannot be undone. With a `prompt`, the person may type some words for it, which
 * `keepWords` has as they come, since the question may be taken down before it is answered.
 * @param {{question: string, detail: string, grave: Choice | undefined, other?: Choice | undefined, prompt?: string, keepWords?: typeof keep, applies: Applies}} asking
 */
export function confirm({ question, detail, grave, other, prompt = "", keepWords, applies }) {
  keep = keepWords ?? (() => {});
  Object.assign(typed, { value: "", hidden: !prompt, placeholder: prompt, ariaLabel: prompt });
  write(find(confirmation, "h2"), question);
  write(find(confirmation, "p"), detail);
  offer(findButton(confirmation, ".danger"), grave);
  offer(findButton(confirmation, ".primary"), other);
  show(confirmation, applies);
  typed.inputMode = "none";
  typed.focus({ preventScroll: true });
}

/** Whether a question with a box for words is up. */
export const isPrompting = () => confirmation.open && !typed.hidden;

/** Shows `next` in the place of whatever is up. @param {HTMLDialogElement} [next] */
export function turnTo(next) {
  for (const open of document.querySelectorAll("dialog")) open.close();
  if (next) show(next, (scene) => !scene.ending);
}

/** The same for a question. @param {string} question @param {string} detail @param {Choice} grave @param {Choice} [other] */
export function ask(question, detail, grave, other) {
  turnTo();
  confirm({ question, detail, grave, other, applies: (it) => !it.ending });
}

/** @param {HTMLButtonElement} button @param {Choice | undefined} choice */
function offer(button, choice) {
  button.hidden = !choice;
  button.dataset.means = choice?.verb ?? "";
  write(button, choice?.verb ?? "");
  button.onclick = () => choice?.act(typed.value.trim());
}

/** Draws a QR code. @param {HTMLCanvasElement} canvas @param {boolean[][]} modules */
export function drawCode(canvas, modules) {
  canvas.width = canvas.height = modules.length;
  const pixels = modules.flat().flatMap((dark) => (dark ? [0, 0, 0, 255] : [255, 255, 255, 255]));
  const image = new ImageData(Uint8ClampedArray.from(pixels), modules.length);
  canvas.getContext("2d")?.putImageData(image, 0, 0);
}

/** @param {Invitation} invitation @param {CallScene} call */
export function showInvitation({ ticket, modules }, { id, ticket_round }) {
  write(find(invitation, ".ticket"), ticket);
  drawCode(findAs(invitation, "canvas", HTMLCanvasElement), modules);
  const copy = find(invitation, ".copy");
  write(copy, "Copy the ticket");
  copy.onclick = () =>
    navigator.clipboard.writeText(ticket).then(
      () => write(copy, "Copied"),
      () => write(copy, "The browser will not copy"),
    );
  show(invitation, ({ calls }) =>
    calls.some((call) => call.id === id && call.seated && call.ticket_round === ticket_round),
  );
}

/** Whoever has scanned it has now asked, and the vote needs the room. */
export function hideInvitation() {
  invitation.close();
}

/**
 * The codes hold still while they are read out, however fast the list changes.
 * @param {CallScene} call
 */
export function showSafetyCodes(call) {
  compared = call;
  const key = (/** @type {{code: string}} */ { code }) => code;
  drawList(find(safety, "dl"), "code", call.safety_codes, key, (row, { view, code }) => {
    const newest = view === call.safety_codes[0]?.view;
    write(find(row, "dt"), newest ? `List ${view}` : `If they have another list, try ${view}`);
    write(find(row, "dd"), code);
  });
  find(safety, ".newer").hidden = true;
  show(safety, ({ calls }) => calls.some(({ id, seated }) => id === call.id && seated));
}

/** Takes down a dialog that no longer applies, and offers newer codes. @param {Scene} scene */
export function updateDialogs(scene) {
  if (!applies(scene)) for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  const call = scene.calls.find(({ id }) => id === compared?.id);
  if (!call) return;
  const newer = find(safety, ".newer");
  newer.hidden = call.safety_codes[0]?.view === compared?.safety_codes[0]?.view;
  newer.onclick = () => showSafetyCodes(call);
}
