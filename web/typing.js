// Words that are being typed stay words, whatever takes the keyboard from their box. Otherwise each
// Space among them would open the microphone, or press a button.

/** A rest of this long ends a run of typing. */
const REST_MS = 1500;

/** The box that was last typed in. @type {HTMLInputElement | undefined} */
let box;
let typedAt = -Infinity;
/** Undoes what the last Space has typed. */
let undo = () => {};

addEventListener("keydown", followKey, true);
addEventListener("submit", finish, true);

/** The box that the person has not finished with, if it is still in sight. */
export function unfinishedBox() {
  return box?.value && box.closest("dialog[open]") ? box : undefined;
}

/** The Space that is down was meant to talk. */
export const takeBackSpace = () => undo();

/** @param {unknown} input */
function undoing(input) {
  if (!(input instanceof HTMLInputElement) || input.selectionStart === null) return () => {};
  const { value, selectionStart, selectionEnd } = input;
  return () => {
    input.value = value;
    input.setSelectionRange(selectionStart, selectionEnd);
    input.dispatchEvent(new Event("input", { bubbles: true }));
  };
}

/** Of the dialog that is in sight. */
function firstBox() {
  const all = [...document.querySelectorAll("input")].filter((it) => it.closest("dialog[open]"));
  return all.find((it) => it.selectionStart !== null && it.checkVisibility());
}

function finish() {
  box = undefined;
}

/** @param {KeyboardEvent} event */
function followKey(event) {
  const { key, target, timeStamp } = event;
  if (event.ctrlKey || event.metaKey) return;
  if (key === " " && event.repeat) return;
  if (key === " ") undo = undoing(target instanceof HTMLInputElement ? target : box);
  const isLetter = [...key].length === 1;
  const isInRun = box && timeStamp < typedAt + REST_MS;
  const goesOn = isInRun || (key !== " " && isLetter && unfinishedBox());
  if (target instanceof HTMLInputElement && target.selectionStart !== null) {
    if (isLetter) [box, typedAt] = [target, timeStamp];
    if (target.checkVisibility())
      return key === "Enter" || key === "Escape" || key === "Tab" ? finish() : undefined;
  }
  if (key === "Escape" || key === "Tab") return finish();
  // A dialog opens with the keyboard on Back, which the first Space would press.
  const offered = goesOn || !isLetter || key === " " ? undefined : firstBox();
  box = offered ?? box;
  if (!box || !(goesOn || offered)) return;
  if (isLetter) box.value += key;
  else if (key === "Backspace") box.value = [...box.value].slice(0, -1).join("");
  else if (key !== "Enter") return;
  event.preventDefault();
  // The talk button sees whether a Space is held.
  if (key !== " ") event.stopImmediatePropagation();
  box.dispatchEvent(new Event("input", { bubbles: true }));
  box.focus();
  if (key !== " ") typedAt = timeStamp;
}
