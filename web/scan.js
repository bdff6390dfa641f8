// Reading a QR code, from the camera or a picture. The peer does the reading, since few browsers can.

import { show } from "./dialogs.js";
import { find, findAs, findButton, write } from "./draw.js";

/** @import { Scanned } from "./types.js" */
/** @typedef {(picture: ArrayBuffer) => Promise<Scanned>} Read */

export const SEVERAL =
  "There are several QR codes in that picture. Show one, and cover the others.";

/** The longest side of a picture that is sent. A card's code needs about 500 points. */
const SIDE = 1600;
/** No card or sheet is longer, and no more fits a message to the peer. A deputy's card has the roster. */
const MAX_FILE = 2_400_000;
const REST_MS = 150;
/** How often a code must be read alone, once it has been seen beside another. */
const STEADY = 5;

const dialog = findAs(document, "#scanner", HTMLDialogElement);
const video = findAs(dialog, "video", HTMLVideoElement);
findButton(dialog, ".close").onclick = () => dialog.close();

/**
 * Its width in two bytes, and a grey byte for each point.
 * @param {CanvasImageSource} source @param {number} fullWidth @param {number} fullHeight
 */
export function greyPicture(source, fullWidth, fullHeight) {
  const scale = Math.min(1, SIDE / Math.max(fullWidth, fullHeight));
  const [width, height] = [Math.floor(fullWidth * scale), Math.floor(fullHeight * scale)];
  const context = new OffscreenCanvas(width, height).getContext("2d");
  context?.drawImage(source, 0, 0, width, height);
  const points = context?.getImageData(0, 0, width, height).data ?? [];
  const picture = new Uint8Array(2 + points.length / 4);
  picture.set([width & 255, width >> 8]);
  // What is transparent counts as paper.
  for (let at = 0; at < points.length; at += 4) {
    picture[2 + at / 4] = points[at + 3] ? (points[at + 1] ?? 0) : 255;
  }
  return picture.buffer;
}

/** Notepad saves in UTF-16 too. One that is too long gives no text, and not a part. @param {File} file */
export async function textOf(file) {
  const bytes = new Uint8Array(
    await file.slice(0, file.size > MAX_FILE ? 0 : MAX_FILE).arrayBuffer(),
  );
  const encoding = { 255: "utf-16le", 254: "utf-16be" }[bytes[0] ?? 0] ?? "utf-8";
  return new TextDecoder(encoding).decode(bytes);
}

/** Shows the camera until it has read a code. Null if the person goes back. @param {Read} read */
export async function scan(read) {
  const words = find(dialog, "p");
  write(words, "Hold the code in front of the camera.");
  show(dialog, (scene) => !scene.ending);
  const wanted = { facingMode: "environment", width: { ideal: 1280 } };
  const stream = await navigator.mediaDevices.getUserMedia({ video: wanted }).catch(() => {
    write(words, "The camera is missing, in use or refused. Go back, and paste the text.");
  });
  if (!stream) return null;
  video.srcObject = stream;
  let text = null;
  /** @type {string | null} */
  let last = null;
  let [times, needed] = [0, 1];
  while (dialog.open && !text) {
    await new Promise((resolve) => setTimeout(resolve, REST_MS));
    if (!video.videoWidth) continue;
    const found = await read(greyPicture(video, video.videoWidth, video.videoHeight));
    // In a moving picture one of two codes is often blurred, so after that a code must hold still.
    if (found.several) [needed, last] = [STEADY, null];
    if (found.several) write(words, SEVERAL);
    if (found.text) [times, last] = [found.text === last ? times + 1 : 1, found.text];
    if (times >= needed) text = found.text;
  }
  for (const track of stream.getTracks()) track.stop();
  video.srcObject = null;
  const isWanted = dialog.open;
  dialog.close();
  return isWanted ? text : null;
}
