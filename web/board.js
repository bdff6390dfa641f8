// Every team on one page, for a card that may watch. The page asks for it only while it is open.

import { ask, show } from "./dialogs.js";
import { drawList, find, findAs, findButton, idOf, write } from "./draw.js";

/** @import { BoardLine, Scene, TeamBoard, Tile } from "./scene.js" */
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

  function open() {
    show(dialog, (scene) => scene.may_watch);
    clearInterval(asking);
    asking = window.setInterval(send, ASK_EVERY_MS, "board");
    send("board");
    draw();
  }
  findButton(document, "#watch").onclick = open;
  dialog.addEventListener("close", () => dialog.open || clearInterval(asking));
  findButton(dialog, ".close").onclick = () => dialog.close();
  findButton(dialog, ".stop").onclick = () => {
    clearInterval(asking);
    dialog.close();
    send("stop_watching");
  };
  search.oninput = draw;

  function draw() {
    const words = search.value.toLowerCase().split(/\s+/);
    const teams = board.teams.filter(({ id, headline, detail, alerts }) => {
      const text = `${id} ${headline} ${detail}`.toLowerCase();
      return alerts.length > 0 || words.every((word) => text.includes(word));
    });
    const hidden = board.teams.length - teams.length;
    write(find(dialog, ".totals"), board.totals + (hidden ? ` The search hides ${hidden}.` : ""));
    drawList(find(dialog, "ul"), "team", teams, idOf, (row, team) => {
      row.dataset.mood = team.mood;
      write(find(row, ".who"), team.id);
      write(find(row, "strong"), team.headline);
      write(find(row, ".when"), team.detail);
      drawJoin(row, team.id);
      drawClear(row, team);
    });
  }

  /** It clears only the alerts that its question has shown. @param {HTMLElement} row @param {BoardLine} team */
  function drawClear(row, { id, alerts, detail }) {
    if (alerts.length === 0) return row.querySelector(".clear")?.remove();
    const button = row.querySelector(".clear") ?? addButton(row, "Clear", id);
    if (!(button instanceof HTMLElement)) return;
    button.onclick = () =>
      ask(`Take the alerts of ${id} off this board?`, `${detail} Nobody else is told.`, {
        verb: "Clear",
        act: () => {
          send({ clear_board: [id, alerts] });
          // The question closes after this.
          setTimeout(open);
        },
      });
  }

  /** Only the card's own channels have a button, since the page watches where each one is. @param {HTMLElement} row @param {string} name */
  function drawJoin(row, name) {
    if (row.querySelector(".join") || !own.some((tile) => tile.name === name)) return;
    addButton(row, "Join", name).onclick = () => {
      const tile = own.find((it) => it.name === name);
      send(tile?.place === "in" && tile.call ? { choose: tile.call } : { join: name });
      dialog.close();
    };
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

/** Few of the rows have any. @param {HTMLElement} row @param {string} verb @param {string} team */
function addButton(row, verb, team) {
  const looks = { className: verb.toLowerCase(), ariaLabel: `${verb} ${team}`, textContent: verb };
  return row.appendChild(
    Object.assign(document.createElement("button"), { type: "button", ...looks }),
  );
}
