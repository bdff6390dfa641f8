// A call that has lost its majority, on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, confirm, eventually, Peer, sees } from "./rig.js";

/** @import { TestContext } from "node:test" */
/** @import { Page } from "playwright-core" */

/** Hal and Gia are left of four. @param {TestContext} t @returns {Promise<[Peer, Peer]>} */
async function freeze(t) {
  const hal = await new Peer(t, "Hal").start("call");
  const gia = await hal.admit("Gia");
  const lost = [await hal.admit("Cy", "--audio=none"), await hal.admit("Di", "--audio=none")];
  await eventually("a call of four", () => gia.ask("status").calls[0].members.length === 4);
  for (const peer of lost) peer.child?.kill("SIGKILL");
  await eventually("it is frozen", () => hal.ask("status").calls[0].phase === "cut_off");
  return [hal, gia];
}

/** @param {Page} page */
async function regroup(page) {
  await button(page, "Regroup").tap();
  await confirm(page, "Regroup");
}

test("somebody who is left out of a frozen call is told, taps Regroup, and is heard", async (t) => {
  const [hal, gia] = await freeze(t);
  gia.child?.kill("SIGKILL");
  await eventually("she has gone", () => gia.child?.signalCode);
  await gia.start("join");
  const [hals, gias] = await Promise.all([hal.page(), gia.page()]);
  await sees(gias, "Somebody in reach cannot talk with you");
  await regroup(gias);
  await sees(hals, "Others have gone on in a new call.");
  await regroup(hals);
  await sees(gias, "2 in the call.");
  await button(gias, "Keep microphone open").tap();
  await sees(gias, "Heard by 1 of 1");
  await sees(hals, "Speaking: Gia");
});

test("after one has regrouped, each page shows the other for as long as they hear", async (t) => {
  const [hal, gia] = await freeze(t);
  const [hals, gias] = await Promise.all([hal.page(), gia.page()]);
  await button(hals, "Keep microphone open").tap();
  await sees(hals, "Heard by 1 of 3");
  await regroup(gias);
  await sees(hals, "Others have gone on in a new call.");
  await button(gias, "Keep microphone open").tap();
  await sleep(3000);

  // One look at everything, since the old call is kept for only 15 s.
  const [his, hers, tile] = await Promise.all([
    hals.innerText("body"),
    gias.innerText("body"),
    button(hals, "Gia").innerText(),
  ]);
  assert.ok(gia.ask("status").calls[0].playing.includes(hal.ask("status").device));
  assert.doesNotMatch(tile, /out of touch/);
  assert.match(his, /Heard by 1 of 3[\s\S]*Cut off: 2 of 4/);
  assert.match(hers, /Heard by 1 of 1/);
  assert.match(hers, /Hal#\w+ can still hear you/);
  assert.doesNotMatch(his + hers, /Nobody can hear you/);

  await sees(hals, "Cut off: 1 of 4");
  await sees(hals, "Nobody hears you");
  await sees(gias, "Nobody can hear you.");
});
