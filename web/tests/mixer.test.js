// A dispatcher's desk: how each channel sounds, and one press on several.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  button,
  ENV,
  enrolAll,
  eventually,
  folder,
  hold,
  isUsable,
  MUSTER,
  sees,
  shoot,
} from "./rig.js";

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */
/** @import { Peer } from "./rig.js" */

/** Each channel's talker sends one steady tone. */
const [MED, SAR] = [500, 1250];

/** Runs in the page. `ears` then measures what goes to the left and the right. */
function tapEars() {
  const connect = AudioNode.prototype.connect;
  /** @this {AudioNode} @param {AudioNode} to @param {number[]} rest */
  function tapped(to, ...rest) {
    if (this instanceof AudioWorkletNode && to instanceof AudioDestinationNode) {
      const splitter = new ChannelSplitterNode(this.context, { numberOfOutputs: 2 });
      const options = { fftSize: 8192, smoothingTimeConstant: 0 };
      const ears = [0, 1].map(() => new AnalyserNode(this.context, options));
      Reflect.apply(connect, this, [splitter]);
      for (const [side, ear] of ears.entries()) Reflect.apply(connect, splitter, [ear, side]);
      Object.assign(window, { ears });
    }
    return Reflect.apply(connect, this, [to, ...rest]);
  }
  Object.assign(AudioNode.prototype, { connect: tapped });
}

/** In dB: MED's tone on the left and the right, then SAR's. @param {Page} page */
const measure = (page) =>
  page.evaluate(
    (tones) =>
      tones.flatMap((hertz) =>
        (Reflect.get(window, "ears") ?? []).map((/** @type {AnalyserNode} */ ear) => {
          const bins = new Float32Array(ear.frequencyBinCount);
          ear.getFloatFrequencyData(bins);
          const at = Math.round((hertz * ear.fftSize) / ear.context.sampleRate);
          const power = bins
            .slice(at - 4, at + 5)
            .reduce((sum, dB) => sum + 10 ** (dB / 10), 1e-12);
          return 10 * Math.log10(power);
        }),
      ),
    [MED, SAR],
  );

/** Waits until those are so many dB below `full`; null is silence. @param {Page} page @param {number} full @param {(number | null)[]} wanted */
async function sounds(page, full, wanted) {
  /** @type {number[]} */
  let found = [];
  const fits = (/** @type {number | null} */ dB, /** @type {number} */ at) =>
    dB === null ? (found[at] ?? 0) < -35 : Math.abs((found[at] ?? 99) - dB) < 1.5;
  let inARow = 0;
  await eventually("the levels", async () => {
    found = (await measure(page)).map((dB) => dB - full);
    inARow = wanted.every(fits) ? inARow + 1 : 0;
    return inARow === 2;
  }).catch(() => assert.fail(`${found.map(Math.round)} dB, and not ${wanted}`));
}

/** @param {TestContext} t */
async function post(t) {
  const rows = ["Dot,DISP-1,MED-1 SAR-1", "Mia,MED-9,MED-1", "Sam,SAR-9,SAR-1"];
  const [dot, mia, sam] = enrolAll(t, rows);
  assert(dot && mia && sam);
  await dot.up();
  return { dot, mia, sam, via: `--via=${dot.ask("status").listen}` };
}

/** @param {Peer} peer @param {string} channel @param {number} hertz @param {string} via */
function drone(peer, channel, hertz, via) {
  const wav = join(folder, `${hertz}.wav`);
  const source = `sine=frequency=${hertz}:sample_rate=8000:duration=300`;
  execFileSync("ffmpeg", ["-y", "-v", "error", "-f", "lavfi", "-i", source, wav]);
  return peer.start("join", channel, via, `--mic=${wav}`);
}

/** @param {Page} page @param {string} channel @param {string} name */
const control = (page, channel, name) =>
  page.getByRole("group", { name: channel }).getByRole("button", { name });

/** Presses Tab until that has the focus, and then Enter. @param {Page} page @param {import("playwright-core").Locator} target */
async function key(page, target) {
  await target.waitFor();
  await eventually("the keyboard reaches it", async () => {
    if (await target.evaluate((it) => it === document.activeElement)) return true;
    await page.keyboard.press("Tab");
  });
  await page.keyboard.press("Enter");
}

test("each channel has its mute, volume and ear, by keyboard, and a restart keeps them", async (t) => {
  const { dot, mia, sam, via } = await post(t);
  await Promise.all([drone(mia, "MED-1", MED, via), drone(sam, "SAR-1", SAR, via)]);
  const page = await dot.page();
  await page.addInitScript(tapEars);
  await page.reload();
  await button(page, /^SAR-1 .* is speaking Just now: SAR-9/).waitFor();
  await button(page, /^MED-1 .* is speaking Just now: MED-9/).tap();
  await sees(page, "Hold to talk on MED-1");
  // ffmpeg's tone is at an eighth of full scale, of which the analyser's window leaves this.
  const full = 20 * Math.log10(1 / 8) - 11.2;
  await sounds(page, full, [0, 0, -12, -12]);

  await key(page, button(page, /^Mixer/));
  await key(page, control(page, "MED-1", "Quieter"));
  await sees(page, "Volume 90");
  await page.keyboard.press("Enter");
  await key(page, control(page, "MED-1", "Both ears"));
  await sounds(page, full, [-6, null, -12, -12]);
  await key(page, control(page, "MED-1", "Mute"));
  await sees(page, "MED-1 is muted, so you will not hear an answer.");
  assert.equal(dot.ask("listen", "sar-1", "--ear=right").ear, "right");
  await sounds(page, full, [null, null, null, 0]);
  await eventually("she knows it", () => mia.ask("status").calls[0].heard_by === 0);
  await shoot(page, "mixer");
  await isUsable(page);
  await page.keyboard.press("Escape");
  await button(page, /^MED-1 .* muted/).waitFor();
  await shoot(page, "mixed");
  await isUsable(page);

  const press = spawn(MUSTER, ["talk", "--urgent", `--home=${mia.home}`], { env: ENV });
  t.after(() => press.kill("SIGKILL"));
  await sounds(page, full, [0, 0, null, -18]);

  await dot.stop("SIGKILL");
  await dot.up();
  const levels = dot.ask("status").channels;
  assert.deepEqual(
    levels.map((/** @type {any} */ { muted, volume, ear }) => [muted, volume, ear]),
    [
      [true, 80, "left"],
      [false, 100, "right"],
    ],
  );
});

test("one press talks on several channels, and says who heard it on each", async (t) => {
  const { dot, mia, sam, via } = await post(t);
  await Promise.all([mia.start("up", via), sam.start("up", via)]);
  const [page, mias] = await Promise.all([dot.page(), mia.page()]);
  await button(page, "SAR-1 2 on the air").waitFor();
  await sees(mias, "Hold to talk");
  await button(page, "MED-1 2 on the air").tap();
  const places = () =>
    page
      .locator("#desk button")
      .evaluateAll((all) => all.map((it) => JSON.stringify(it.getBoundingClientRect())));
  const before = await places();
  await button(page, /^Mixer/).tap();
  await control(page, "SAR-1", "Talk too").tap();
  await button(page, "Back").tap();
  await sees(page, "Hold to talk on 2 channels");
  await hold(page);
  // Sam has no page and no loudspeaker.
  await sees(page, "Not heard on SAR-1");
  await button(page, /^MED-1 .* Heard by 1 of 1/).waitFor();
  await button(page, /^SAR-1 .* Heard by nobody/).waitFor();
  await shoot(page, "group");
  assert.deepEqual(await places(), before);
  const sams = await sam.page();
  await sees(page, "Heard on each, by 2 of 2");
  for (const theirs of [mias, sams]) await sees(theirs, "Speaking: Dot (DISP-1)");
  await page.mouse.up();
  await sees(page, "Muted. Some of that may be lost on SAR-1");
  await sleep(1000);
  await hold(page);
  await sees(page, "Heard on each, by 2 of 2");
  await page.mouse.up();
  await sees(page, "Muted. Last heard on each, by 2 of 2");
  await button(mias, /^MED-1 .* 10 s ago: DISP-1/).waitFor();

  await button(page, /^SAR-1/).tap();
  await sees(page, "Hold to talk on SAR-1");
  const frames = () => mia.ask("status").calls[0].speakers[0].frames;
  const heard = frames();
  await hold(page);
  await sees(sams, "Speaking: Dot (DISP-1)");
  await sleep(500);
  assert.equal(frames(), heard);
});
