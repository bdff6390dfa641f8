// Prints how long alerts, texts and replay take through the page: node tests/notes-delay.js

import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, folder, Peer, sees } from "./rig.js";

/** @import { Locator, Page } from "playwright-core" */

const TRIES = 5;

/** Runs in the page. `ear` then has its last few milliseconds of sound. */
function tapEar() {
  const connect = AudioNode.prototype.connect;
  /** @this {AudioNode} @param {AudioNode} to */
  function tapped(to) {
    if (this instanceof AudioWorkletNode && to instanceof AudioDestinationNode) {
      const ear = new AnalyserNode(this.context, { fftSize: 256 });
      Object.assign(window, { ear: Reflect.apply(connect, this, [ear]) });
    }
    return Reflect.apply(connect, this, [to]);
  }
  Object.assign(AudioNode.prototype, { connect: tapped });
}

/** Runs in the page. The time, if it shows `text`, or with none if it sounds. @param {string} [text] */
function timeIfDone(text) {
  const samples = new Float32Array(256);
  Reflect.get(window, "ear")?.getFloatTimeDomainData(samples);
  const cards = document.querySelector("#cards")?.textContent;
  return (text ? cards?.includes(text) : samples.some((it) => it > 0.1)) && Date.now();
}

/** From a click to that. @param {Locator} target @param {Page} page @param {string} [text] */
async function time(target, page, text) {
  const held = page.waitForFunction(timeIfDone, text, { polling: 4 });
  await sleep(200);
  const clicked = await target.evaluate((/** @type {HTMLElement} */ element) => {
    const now = Date.now();
    element.click();
    return now;
  });
  return Number(await (await held).jsonValue()) - clicked;
}

for (const { members, texts, talks } of [
  { members: 3, texts: 0, talks: 1 },
  { members: 60, texts: 50, talks: 30 },
]) {
  test(`${members} members, ${texts} long texts, ${talks} transmissions`, async (t) => {
    const ana = await new Peer(t, "Ana").start("call");
    const [ben, others] = [await ana.admit("Ben"), /** @type {Peer[]} */ ([])];
    for (let at = 2; at < members; at++) others.push(await ana.admit(`M${at}`, "--audio=none"));
    const [anas, bens] = [await ana.page(), await ben.page()];
    await bens.addInitScript(tapEar);
    await bens.reload();
    await bens.getByRole("heading", { name: "Muster" }).tap();
    await sees(anas, `${members} in the call.`);
    for (const other of others.slice(0, texts)) other.ask("text", "word ".repeat(199));
    const beep = join(folder, `${members}.wav`);
    execFileSync("sox", ["-n", "-b16", beep, "synth", "0.5", "sine", "500", "vol", "0.5"]);
    for (let at = 0; at < talks; at++) {
      ana.ask("say", beep);
      await sleep(1500);
    }
    await button(bens, "Replay").tap();

    /** @type {Record<string, number[]>} */
    const times = {};
    /** @param {string} name @param {number} ms */
    const note = (name, ms) => Object.assign(times, { [name]: [...(times[name] ?? []), ms] });
    for (let at = 0; at < TRIES; at++) {
      await sleep(1500);
      const play = button(bens, /Play Ana/).first();
      note("Play, to sound", await time(play, bens));
      for (const words of [["replay", "--list"], ["replay"]]) {
        const began = Date.now();
        ben.ask(...words);
        note(`muster ${words.join(" ")}`, Date.now() - began);
      }
    }
    await bens.keyboard.press("Escape");
    await button(bens, /^Texts/).tap();
    await bens.keyboard.press("Escape");
    for (let at = 0; at < TRIES; at++) {
      await button(anas, /^Alert$/).tap();
      note("Alert", await time(button(anas, "Raise the alert"), bens, "ALERT from"));
      note("Acknowledge", await time(button(bens, "Acknowledge"), anas, "by Ben"));
      ana.ask("alert", "--cancel");
      await button(anas, /^Texts/).tap();
      await anas.getByLabel("Your text").fill(`Try ${at}`);
      note("Text", await time(button(anas, /^Send$/), bens, `Try ${at}`));
      await button(bens, /^Texts/).tap();
      for (const page of [anas, bens]) await page.keyboard.press("Escape");
    }
    for (const [name, all] of Object.entries(times)) console.log(`${name}: ${all.join(", ")} ms`);
  });
}
