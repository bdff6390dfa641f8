// Words that a page must not show, even in passing.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, confirm, enrol, eventually, hold, MUSTER, Peer, sees } from "./rig.js";

/** @import { Page } from "playwright-core" */

/** Has the page keep all that it shows from now on. */
function remember() {
  const shown = new Set();
  Object.assign(window, { shown });
  const options = { subtree: true, childList: true, characterData: true, attributes: true };
  // biome-ignore lint/performance/useDomNodeTextContent: only what is rendered counts
  new MutationObserver(() => shown.add(document.body?.innerText)).observe(document, options);
}

/** @param {Page} page @returns {Promise<string>} */
const shown = (page) => page.evaluate("[...shown].join('\\n')");

test("a page that returns does not say that it has no microphone", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  await ana.admit("Ben");
  const page = await ana.page();
  await sees(page, "Hold to talk");
  await page.addInitScript(remember);
  for (const away of [0, 2000]) {
    await page.goto("about:blank");
    await sleep(away);
    await page.goto(ana.ask("page").address);
    await sees(page, "Hold to talk");
    await sleep(1000);
    assert.doesNotMatch(await shown(page), /No microphone/);
  }
});

test("a cut-off call that is hung up offers no other while its peer ends", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  await (await ana.admit("Ben")).stop("SIGKILL");
  const page = await ana.page();
  await sees(page, "Cut off: 1 of 2");
  await page.evaluate(remember);
  assert(ana.child);
  const exit = once(ana.child, "exit");
  await button(page, "Hang up").tap();
  await confirm(page, "Hang up");
  await exit;
  await sees(page, "Hung up");
  assert.doesNotMatch(await shown(page), /Start a call/);
});

test("a revoked device is not named as having missed talk", async (t) => {
  const [ana, ben, office] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  await ben.up(await ana.up());
  const [page] = await Promise.all([ana.page(), ben.page()]);
  await sees(page, "2 in the call.");
  await ana.admit("Gus", `--speaker=${ana.home}/gus.wav`);
  await sees(page, "3 in the call.");
  const [own, listeners] = [ana.ask("status").device, () => ana.ask("status").calls[0].listeners];
  await eventually("both listen", () => new Set([own, ...listeners()]).size === 3);
  await page.evaluate(remember);
  const file = join(office.home, "notices.txt");
  office.ask("org", "revoke", "B-2", `--out=${file}`);
  await hold(page);
  await sees(page, /Heard by 2 of 2/);
  ana.ask("notice", file);
  for (const again of [true, false]) {
    await sleep(1500);
    await page.mouse.up();
    await sleep(4000);
    if (again) await hold(page);
  }
  assert.doesNotMatch(await shown(page), /may have missed/);
});

test("a rung call's card names the other person once", async (t) => {
  const [ana, ben] = enrol(t, "Ana Berg,A-1,", "Ben,B-2,");
  await ben.up(await ana.up());
  const [anas, bens] = await Promise.all([ana.page(), ben.page()]);
  await bens.evaluate(remember);
  spawn(MUSTER, ["ring", "B-2", `--home=${ana.home}`]);
  await button(bens, "Answer").tap();
  await sees(anas, "Open microphone");
  ana.ask("text", "second floor");
  await sees(bens, "Text from Ana Berg");
  ana.ask("leave");
  await sees(bens, "The other person hung up.");
  assert.doesNotMatch(await shown(bens), /from Ana Berg.* on Ana Berg/);
});
