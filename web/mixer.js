// The mixer: how each channel is heard, and which others the button talks on.

import { show } from "./dialogs.js";
import { drawList, find, findAs, findButton, write } from "./draw.js";

/** @import { LevelChange, Tile } from "./scene.js" */
/** @import { Send } from "./types.js" */

/** One tap's change of volume, which is also the least. */
const STEP = 10;
const FULL = 100;
/** What each ear's button says, and what a tap on it gives. */
const EARS = /** @type {const} */ ({
  both: ["Both ears", "left"],
  left: ["Left ear", "right"],
  right: ["Right ear", "both"],
});

const mixer = findAs(document, "#mixer", HTMLDialogElement);

/** @param {Tile[]} tiles @param {Send} send */
export function drawMixer(tiles, send) {
  const opener = findButton(document, "#mix");
  const others = tiles.filter((tile) => tile.place === "in" && !tile.chosen);
  const [added, muted] = [others.filter((it) => it.also), tiles.filter((it) => it.muted)];
  opener.hidden = tiles.length === 0;
  opener.dataset.mood = added.length ? "doubtful" : "calm";
  const rest = muted.length ? `${muted.length} muted` : "Mute, volume";
  write(find(opener, ".state"), added.length ? `You talk on ${added.length + 1}` : rest);
  opener.onclick = () => show(mixer, (scene) => scene.desk);
  findButton(mixer, ".close").onclick = () => mixer.close();

  const all = findButton(mixer, ".all");
  all.hidden = tiles.length < 2;
  write(all, added.length ? "Talk on one only" : "Talk on all");
  all.dataset.means = String(added.length > 0);
  all.onclick = () => {
    for (const { call } of others) if (call) send({ also: [call, !added.length] });
  };
  const name = (/** @type {Tile} */ tile) => tile.name;
  drawList(find(mixer, ".strips"), "strip", tiles, name, (strip, tile) => {
    drawStrip(strip, tile, send);
  });
}

/** @param {HTMLElement} strip @param {Tile} tile @param {Send} send */
function drawStrip(strip, { name, call, place, chosen, also, muted, volume, ear }, send) {
  const change = (/** @type {LevelChange} */ level) => send({ listen: [name, level] });
  write(find(strip, "bdi"), name);
  write(find(strip, "output"), `Volume ${volume}`);
  const mute = findButton(strip, ".mute");
  mute.ariaPressed = String(muted);
  mute.onclick = () => change({ muted: !muted });
  findButton(strip, ".quieter").onclick = () => change({ volume: Math.max(STEP, volume - STEP) });
  findButton(strip, ".louder").onclick = () => change({ volume: Math.min(FULL, volume + STEP) });
  const [side, [words, next]] = [findButton(strip, ".ear"), EARS[ear]];
  write(side, words);
  side.onclick = () => change({ ear: next });
  const too = findButton(strip, ".also");
  too.disabled = chosen || place !== "in";
  too.ariaPressed = String(also);
  write(too, chosen ? "You talk here" : "Talk too");
  too.onclick = () => call && send({ also: [call, !also] });
}
