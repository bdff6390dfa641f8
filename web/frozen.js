// Regrouping. The channels that are not talked on share one card below the tiles, however many need it.

import { confirm, show } from "./dialogs.js";
import { drawList, find, findAs, findButton, idOf, write } from "./draw.js";

/** @import { CallScene } from "./scene.js" */
/** @import { Send } from "./types.js" */

const list = findAs(document, "#regroups", HTMLDialogElement);

/** @param {CallScene} call */
const isFrozenAside = (call) => call.aside && call.regroup !== null;

/** @param {CallScene} call @param {Send} send */
export function askToRegroup({ id, name, regroup }, send) {
  confirm({
    question: `Regroup ${name}?`,
    detail: regroup ?? "",
    grave: { verb: "Regroup", act: () => send({ order: [id, "regroup"] }) },
    applies: ({ calls }) => calls.find((call) => call.id === id)?.regroup,
  });
}

/** @param {CallScene[]} calls @param {Send} send */
export function drawFrozen(calls, send) {
  const [card, frozen] = [find(document, "#frozen"), calls.filter(isFrozenAside)];
  const [first, button] = [frozen[0], findButton(card, "button")];
  card.hidden = !first;
  if (!first) return;
  const isAlone = frozen.length === 1;
  const words = `${frozen.length} other channels may need a regroup.`;
  write(find(card, "p"), isAlone ? `${first.name}: ${first.regroup}` : words);
  write(button, isAlone ? "Regroup" : "Show them");
  button.dataset.means = isAlone ? first.id : "";
  button.onclick = () =>
    isAlone ? askToRegroup(first, send) : show(list, (scene) => scene.calls.some(isFrozenAside));
  findButton(list, ".close").onclick = () => list.close();
  drawList(find(list, "ul"), "regroup", frozen, idOf, (item, call) => {
    write(find(item, "bdi"), call.name);
    write(find(item, "span"), call.banner.headline);
    findButton(item, "button").ariaLabel = `Regroup ${call.name}`;
    findButton(item, "button").onclick = () => {
      list.close();
      askToRegroup(call, send);
    };
  });
}
