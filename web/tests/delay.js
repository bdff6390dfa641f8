// Prints the delay from one page's microphone to another's loudspeaker: node tests/delay.js

import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, Peer, sees } from "./rig.js";

/** Gives the page a microphone that beeps each second, and notes when each beep passes. */
function timeBeeps() {
  /** @type {{in: number[], out: number[]}} */
  const beeps = { in: [], out: [] };
  navigator.mediaDevices.getUserMedia = async () => {
    const context = new AudioContext();
    const [tone, gain] = [new OscillatorNode(context), new GainNode(context, { gain: 0 })];
    for (let second = 1; second < 100; second++) {
      gain.gain.setValueAtTime(0.5, second).setValueAtTime(0, second + 0.2);
    }
    const microphone = new MediaStreamAudioDestinationNode(context);
    tone.connect(gain).connect(microphone);
    tone.start();
    setInterval(() => context.resume(), 100);
    return microphone.stream;
  };
  const connect = AudioNode.prototype.connect;
  /** @this {AudioNode} @param {AudioNode} to */
  function timed(to) {
    const out = to instanceof AudioDestinationNode;
    if (out || this instanceof MediaStreamAudioSourceNode) {
      const [times, samples] = [out ? beeps.out : beeps.in, new Float32Array(512)];
      const analyser = new AnalyserNode(this.context, { fftSize: samples.length });
      Reflect.apply(connect, this, [analyser]);
      setInterval(() => {
        analyser.getFloatTimeDomainData(samples);
        const loud = samples.some((sample) => sample > 0.25);
        if (loud && Date.now() - (times.at(-1) ?? 0) > 600) times.push(Date.now());
      }, 1);
    }
    return Reflect.apply(connect, this, [to]);
  }
  Object.assign(AudioNode.prototype, { connect: timed });
  Object.assign(window, { beeps });
}

test("delay", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [anas, bens] = [await ana.page(), await (await ana.admit("Ben")).page()];
  for (const page of [anas, bens]) {
    await page.addInitScript(timeBeeps);
    await page.reload();
    await page.getByRole("heading", { name: "Muster" }).tap();
  }
  await button(anas, "Keep microphone open").tap();
  await sees(anas, "Heard by 1 of 1");
  await sleep(40_000);
  /** @type {number[]} */
  const heard = await bens.evaluate("beeps.out");
  /** @type {number[]} */
  const said = await anas.evaluate("beeps.in");
  const delays = heard.map((at) => at - (said.findLast((from) => from <= at) ?? Number.NaN));
  delays.sort((a, b) => a - b);
  const [median, count] = [delays[delays.length >> 1], delays.length];
  console.log(`${count} beeps: ${delays[0]} to ${delays.at(-1)} ms, median ${median}`);
});
