// Which key or finger holds the talk button.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { aim, button, enrol, hold, Peer, sees } from "./rig.js";

/** What the button says once the peer has had time to act. @param {import("playwright-core").Page} page */
async function settled(page) {
  await sleep(500);
  return page.innerText("#talk .headline");
}

test("only the finger or key that began a press ends it", async (t) => {
  const page = await (await new Peer(t, "Ana").start("call")).page();
  await hold(page);
  await sees(page, "Talking");
  await page.keyboard.press("Space");
  assert.equal(await settled(page), "Talking");
  await page.mouse.up();

  const thumb = { ...(await aim(button(page, "Hold to talk"))), id: 1 };
  const finger = { x: thumb.x + 60, y: thumb.y + 40, id: 2 };
  const screen = await page.context().newCDPSession(page);
  /** @param {"touchStart" | "touchEnd"} type @param {(typeof thumb)[]} touchPoints */
  const touch = (type, ...touchPoints) =>
    screen.send("Input.dispatchTouchEvent", { type, touchPoints });
  await touch("touchStart", thumb);
  await sees(page, "Talking");
  await touch("touchStart", thumb, finger);
  await touch("touchEnd", finger);
  assert.equal(await settled(page), "Talking");
  await touch("touchEnd");
  await sees(page, "Hold to talk");
});

test("a second Space after a vote does not talk, and a later one does", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  const page = await ana.page();
  await sees(page, "Hold to talk");
  await ana.invite("Ben", "--audio=none");
  await button(page, "Yes").waitFor();
  await sleep(800);
  await button(page, "Yes").press("Space");
  await button(page, "Yes").waitFor({ state: "hidden" });
  // A hidden button keeps the focus until the next frame.
  await page.waitForFunction(() => !document.activeElement?.matches(".yes"));
  await page.keyboard.down("Space");
  assert.equal(await settled(page), "Hold to talk");
  await page.keyboard.up("Space");
  await sleep(3000);
  await page.keyboard.down("Space");
  await sees(page, "Talking");
});

test("Space talks on a channel that the keyboard has just chosen", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED-1;LOG-1", "Ben,B-2,MED-1;LOG-1");
  await ben.up(await ana.up());
  const page = await ana.page();
  for (const channel of ["MED-1", "LOG-1"]) {
    await button(page, `${channel} 2 on the air`).press("Space");
    await sees(page, `Hold to talk on ${channel}`);
    await page.keyboard.down("Space");
    await sees(page, `Talking on ${channel}`);
    await page.keyboard.up("Space");
  }
});

test("a held Space talks wherever the keyboard is, and does nothing else", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const page = await (await new Peer(t, "Ben").up()).page();
  const state = () =>
    page.evaluate(() => [...document.querySelectorAll("dialog[open]")].map(({ id }) => id));
  /** @param {string} where */
  const talks = async (where) => {
    await sees(page, "Hold to talk");
    const before = await state();
    await page.keyboard.down("Space");
    await sees(page, "Talking");
    // As a keyboard repeats it.
    await page.keyboard.down("Space");
    await page.keyboard.up("Space");
    await sees(page, "Hold to talk");
    assert.equal(await settled(page), "Hold to talk", where);
    assert.deepEqual(await state(), before, where);
  };
  await button(page, "Join with a ticket").press("Enter");
  await page.getByLabel("Paste the ticket").fill(ana.ask("invite").ticket);
  await page.keyboard.press("Enter");
  await sees(page, "2 in the call.");
  await talks("after joining");
  for (const name of ["Replay", "Roll call", "Invite", "Hang up"]) {
    await button(page, name).press("Enter");
    await page.locator("dialog[open]").waitFor();
    await talks(name);
    await page.keyboard.press("Escape");
    await talks(`after ${name}`);
  }
  await button(page, "Texts").press("Space");
  await page.keyboard.type("half a thought");
  await talks("in a draft");
  await page.keyboard.type("s");
  await page.locator("#texts .close").evaluate((/** @type {HTMLElement} */ it) => it.click());
  await talks("after a draft");
  assert.equal(await page.getByLabel("Your text").inputValue(), "half a thoughts");
});
