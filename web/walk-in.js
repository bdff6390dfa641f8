// A device with no card shows a deputy its code, and is offered one.

import { ask, drawCode, turnTo } from "./dialogs.js";
import { find, findAs, findButton, write } from "./draw.js";

/** @import { Settings, SettingsAct } from "./types.js" */

const dialog = findAs(document, "#signing-in", HTMLDialogElement);

/** @param {{text: string, modules: boolean[][]}} code */
export function showCode({ text, modules }) {
  drawCode(findAs(dialog, "canvas", HTMLCanvasElement), modules);
  write(find(dialog, ".ticket"), text);
  turnTo(dialog);
}

/** @param {Settings["walk_in"]} state @param {(act: SettingsAct) => void} send */
export function drawWalkIn(state, send) {
  const begin = findButton(document, "#walk-in");
  begin.hidden = !state;
  begin.onclick = () => send("show_code");
  findButton(dialog, ".close").onclick = () => {
    dialog.close();
    send("hide_code");
  };
  const offer = state?.offer;
  if (!offer || !dialog.open) return;
  ask("Take this card?", `${offer.words} This device then hangs up any call.`, {
    verb: "Take it",
    act: () => send({ take_offer: offer.id }),
  });
}
