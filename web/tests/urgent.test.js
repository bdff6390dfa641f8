// The urgent press, on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, eventually, hold, isUsable, Peer, sees, shoot } from "./rig.js";

/** @import { Page } from "playwright-core" */

/** @param {Page} page */
async function pressUrgent(page) {
  await button(page, "Urgent").tap();
  await sleep(400);
  await button(page, "Tap again").tap();
  await sees(page, "End urgent");
}

test("an urgent press takes two taps, marks its speaker, and does not stay on", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben");
  const [speaker, listener] = await Promise.all([ana.page(), ben.page()]);
  const isUrgent = () => ana.ask("status").calls[0].urgent.length > 0;
  await sees(speaker, "Hold to talk");

  // A bounce only arms it, and that wears off.
  await speaker.locator("#urgent").evaluate((control) => {
    for (const _ of [1, 2]) control.dispatchEvent(new MouseEvent("click"));
  });
  await sees(speaker, "Tap again");
  await shoot(speaker, "urgent-armed");
  await button(speaker, "Urgent").waitFor();
  assert.ok(!isUrgent());

  await pressUrgent(speaker);
  await sees(speaker, "Heard by 1 of 1");
  await sees(listener, "URGENT: Ana");
  await listener.locator('[data-mark="urgent"]').waitFor();
  await shoot(speaker, "urgent-speaker");
  await shoot(listener, "urgent-listener");
  await Promise.all([isUsable(speaker), isUsable(listener), sleep(1000)]);
  await button(speaker, "End urgent").tap();
  await sees(speaker, "Hold to talk");
  await hold(speaker);
  await sees(speaker, "Talking");
  assert.ok(!isUrgent());
  await speaker.mouse.up();
  await sleep(400);

  await pressUrgent(speaker);
  const pressedAt = Date.now();
  await speaker.close();
  await eventually("it has ended with its page", () => !isUrgent());
  assert.ok(Date.now() - pressedAt < 20_000);
});
