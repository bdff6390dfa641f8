// A peer that stalls, while its page's sound and gestures wait on two sockets.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, eventually, hold, Peer, sees } from "./rig.js";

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

test("what is said while muted is not sent after a stall, whichever comes first", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const file = join(ana.home, "heard.wav");
  await ana.admit("Rec", `--speaker=${file}`, "--rate=8000");
  const page = await ana.page();
  await page.addInitScript(fakeMicrophone);
  await page.reload();
  await page.click("#me");
  await page.waitForFunction(() => "volume" in window);
  /** @param {number} level */
  const say = (level) => page.evaluate((to) => (Reflect.get(window, "volume").value = to), level);
  const isHeard = () => {
    const wav = readFileSync(file);
    return new Int16Array(wav.buffer, wav.byteOffset + 44, (wav.length - 44) >> 1).some(
      (sample) => sample > 1500,
    );
  };

  for (let round = 0; round < 3; round++) {
    await button(page, /Hold to talk/).hover();
    ana.child?.kill("SIGSTOP");
    await say(0.3);
    await sleep(500);
    await say(0);
    await sleep(500);
    await page.mouse.down();
    ana.child?.kill("SIGCONT");
    await sleep(1000);

    ana.child?.kill("SIGSTOP");
    await page.mouse.up();
    await say(0.3);
    await sleep(500);
    await say(0);
    await sleep(500);
    ana.child?.kill("SIGCONT");
    await sees(page, "Hold to talk");
    await sleep(1000);
  }
  assert(!isHeard());

  await hold(page);
  await say(0.3);
  await eventually("a press is heard", isHeard);
});
