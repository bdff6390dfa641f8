// The urgent press, on the page.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  aim,
  button,
  enrol,
  eventually,
  hold,
  isUsable,
  MUSTER,
  Peer,
  pressUrgent,
  sees,
  shoot,
  tapAt,
} from "./rig.js";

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

test("a quick double tap makes an urgent press, which no more taps end, nor the big button", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const page = await ana.page();
  await sees(page, "Hold to talk");
  const [urgent, talk] = [await aim(page.locator("#urgent")), await aim(page.locator("#talk"))];
  const doubleTap = () => tapAt(page, urgent, Date.now() - 120, Date.now());
  for (const act of [
    doubleTap,
    doubleTap,
    () => page.mouse.click(talk.x, talk.y, { delay: 300 }),
  ]) {
    await act();
    await sees(page, "Urgent is on");
    await sleep(1200);
    assert.equal(ana.ask("status").calls[0].urgent.length, 1);
  }
});

test("an urgent press stays on its channel when a ring is answered", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  await ben.up(await ana.up());
  const page = await ana.page();
  await sees(page, "2 in the call.");
  spawn(MUSTER, ["ring", "B-2", `--home=${ana.home}`]);
  await sees(page, "Ringing Ben");
  await pressUrgent(page);
  ben.ask("answer");
  await page.getByRole("alertdialog").waitFor({ state: "hidden" });
  await sees(page, "Urgent on MED-1");
  await sleep(500);
  assert.equal(await page.innerText("#talk .headline"), "Urgent on MED-1");
  await shoot(page, "urgent-answered");
});
