// Every team on one page, for a card that may watch. The page asks for it only while it is open.

import { show } from "./dialogs.js";
import { drawList, find, findAs, findButton, idOf, write } from "./draw.js";

/** @import { Scene, TeamBoard, Tile } from "./scene.js" */
/** @import { Send } from "./types.js" */

const ASK_EVERY_MS = 1000;
/** After this long with no answer, no row can be trusted. */
const STALE_MS = 4000;
/** @type {TeamBoard} */
const NONE = { totals: "Waiting for Muster.", teams: [] };

const dialog = findAs(document, "#board", HTMLDialogElement);
const search = findAs(dialog, "input", HTMLInputElement);

/** @param {Send} send */
export function wireBoard(send) {
  let board = NONE;
  /** @type {Tile[]} */
  let own = [];
  let [asking, staling] = [0, 0];

  findButton(document, "#watch").onclick = () => {
    show(dialog, (scene) => scene.may_watch);
    clearInterval(asking);
    asking = window.setInterval(send, ASK_EVERY_MS, "board");
    send("board");
    draw();
  };
  dialog.addEventListener("close", () => clearInterval(asking));
  findButton(dialog, ".close").onclick = () => dialog.close();
  findButton(dialog, ".stop").onclick = () => {
    clearInterval(asking);
    dialog.close();
    send("stop_watching");
  };
  search.oninput = draw;

  function draw() {
    const words = search.value.toLowerCase().split(/\s+/);
    const teams = board.teams.filter(({ id, headline, detail }) => {
      const text = `${id} ${headline} ${detail}`.toLowerCase();
      return words.every((word) => text.includes(word));
    });
    const hidden = board.teams.length - teams.length;
    write(find(dialog, ".totals"), board.totals + (hidden ? ` The search hides ${hidden}.` : ""));
    drawList(find(dialog, "ul"), "team", teams, idOf, (row, team) => {
      row.dataset.mood = team.mood;
      write(find(row, ".who"), team.id);
      write(find(row, "strong"), team.headline);
      write(find(row, ".when"), team.detail);
      drawJoin(row, team.id);
    });
  }

  /** Only the card's own channels have a button, since the page watches where each one is. @param {HTMLElement} row @param {string} name */
  function drawJoin(row, name) {
    if (row.querySelector("button") || !own.some((tile) => tile.name === name)) return;
    const button = Object.assign(document.createElement("button"), { type: "button" });
    write(button, "Join");
    button.ariaLabel = `Join ${name}`;
    button.onclick = () => {
      const tile = own.find((it) => it.name === name);
      send(tile?.place === "in" && tile.call ? { choose: tile.call } : { join: name });
      dialog.close();
    };
    row.append(button);
  }

  /** @param {TeamBoard} next */
  function take(next) {
    board = next;
    clearTimeout(staling);
    if (next !== NONE) staling = window.setTimeout(take, STALE_MS, NONE);
    draw();
  }

  return {
    take,
    /** @param {Scene} scene */
    draw({ desk, may_watch }) {
      own = desk?.channels ?? [];
      find(document, "#watch").hidden = !may_watch;
    },
  };
}
