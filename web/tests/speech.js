// Telling whether what a page plays is the sentence that another page's microphone was given.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";

/** @import { Page } from "playwright-core" */

const SENTENCE =
  "Team two, the bridge is out. Take six stretchers to the school, by the north path.";
/** Loudness is measured in steps of 10 ms, and compared over 1.5 s. */
const WINDOW = 150;

/** @param {string} path */
export function synthesize(path) {
  execFileSync("espeak-ng", ["-w", path, SENTENCE]);
}

/** Runs in the page. Its microphone becomes a tone, which is silent until `volume` is raised. */
function fakeMicrophone() {
  navigator.mediaDevices.getUserMedia = async () => {
    const context = new AudioContext();
    const [tone, gain] = [new OscillatorNode(context), new GainNode(context, { gain: 0 })];
    const microphone = context.createMediaStreamDestination();
    tone.connect(gain).connect(microphone);
    tone.start();
    addEventListener("pointerdown", () => context.resume());
    Object.assign(window, { volume: gain.gain });
    return microphone.stream;
  };
}

/** Reloads `page` with a tone as its microphone, and returns what sets its volume. @param {Page} page */
export async function useTone(page) {
  await page.addInitScript(fakeMicrophone);
  await page.reload();
  await page.click("#me");
  await page.waitForFunction(() => "volume" in window);
  return (/** @type {number} */ level) =>
    page.evaluate((to) => (Reflect.get(window, "volume").value = to), level);
}

/** Whether a recording holds anything but silence. @param {string} path */
export function isLoud(path) {
  const wav = readFileSync(path);
  return new Int16Array(wav.buffer, wav.byteOffset + 44, (wav.length - 44) >> 1).some(
    (sample) => sample > 1500,
  );
}

/** Runs in the page before its own code, and keeps all that goes to the loudspeaker. */
export function recordOutput() {
  /** @type {number[]} */
  const played = [];
  const connect = AudioNode.prototype.connect;
  /** Its queue loses nothing while the page is busy, as a script's node would. @param {unknown} track */
  function record(track) {
    const Reader = Reflect.get(window, "MediaStreamTrackProcessor");
    let owed = 0;
    /** @param {AudioData} block */
    const write = (block) => {
      const samples = new Float32Array(block.numberOfFrames);
      block.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      for (const sample of samples) {
        for (owed += 16000 / block.sampleRate; owed >= 1; owed--) played.push(sample);
      }
      block.close();
    };
    new Reader({ track, maxBufferSize: 10_000 }).readable.pipeTo(new WritableStream({ write }));
  }
  /** @this {AudioNode} @param {AudioNode} to @param {number[]} ports */
  function tapped(to, ...ports) {
    if (to instanceof AudioDestinationNode) {
      const context = /** @type {AudioContext} */ (this.context);
      const tap = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
      Reflect.apply(connect, this, [tap]);
      record(tap.stream.getAudioTracks()[0]);
    }
    return Reflect.apply(connect, this, [to, ...ports]);
  }
  Object.assign(AudioNode.prototype, { connect: tapped });
  Object.assign(window, { played });
}

/** @type {WeakMap<Page, number[]>} */
const given = new WeakMap();

/**
 * Keeps all that the peer gives `page` to play, at 16 kHz. The page asks for each 10 ms, so this has
 * none of the holes that a busy machine leaves at the loudspeaker.
 * @param {Page} page
 */
export function recordGiven(page) {
  /** @type {number[]} */
  const samples = [];
  given.set(page, samples);
  page.on("websocket", (socket) => {
    if (!socket.url().endsWith("/sound")) return;
    socket.on("framereceived", ({ payload }) => {
      // A stamp of eight bytes, and then left and right.
      if (typeof payload === "string" || payload.length <= 8) return;
      const length = (payload.length - 8) / 4;
      for (let at = 0; at < 160; at++) {
        const from = 8 + 4 * Math.floor((at * length) / 160);
        samples.push((payload.readInt16LE(from) + payload.readInt16LE(from + 2)) / 65536);
      }
    });
  });
}

/** What it has been given since the last time. @param {Page} page */
export const takeGiven = (page) => given.get(page)?.splice(0) ?? [];

/** The next two seconds that `page` plays, at 16 kHz. @param {Page} page @returns {Promise<number[]>} */
export function listen(page) {
  return page.evaluate(async () => {
    const played = Reflect.get(window, "played");
    played.length = 0;
    while (played.length < 32000) await new Promise((wake) => setTimeout(wake, 50));
    return played.slice(0, 32000);
  });
}

/**
 * How closely the loudness of `played` follows the sentence somewhere, from -1 to 1, and how
 * closely it follows the sentence run backwards, which is what chance can do.
 * @param {number[]} played @param {string} path
 */
export function likeness(played, path) {
  const wav = readFileSync(path);
  const samples = Array.from({ length: (wav.length - 44) >> 1 }, (_, at) =>
    wav.readInt16LE(44 + 2 * at),
  );
  const once = loudness(samples, wav.readUInt32LE(24));
  const heard = loudness(played, 16000).slice(-WINDOW);
  /** @param {number[]} said The microphone plays it over and over. */
  const best = (said) =>
    Math.max(...said.map((_, at) => correlation(heard, [...said, ...said].slice(at, at + WINDOW))));
  return { forwards: best(once), backwards: best(once.toReversed()) };
}

/** @param {number[]} samples @param {number} rate */
function loudness(samples, rate) {
  const step = rate / 100;
  return Array.from({ length: Math.floor(samples.length / step) - 1 }, (_, at) =>
    Math.sqrt(Math.hypot(...samples.slice(at * step, (at + 2) * step))),
  );
}

/** @param {number[]} a @param {number[]} b */
function correlation(a, b) {
  const [x, y] = [centred(a), centred(b)];
  const product = x.reduce((sum, value, at) => sum + value * (y[at] ?? 0), 0);
  return product / (Math.hypot(...x) * Math.hypot(...y)) || 0;
}

/** @param {number[]} values */
function centred(values) {
  const mean = values.reduce((sum, value) => sum + value) / values.length;
  return values.map((value) => value - mean);
}
