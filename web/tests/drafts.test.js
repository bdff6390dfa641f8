// Typed words and calls for help are not lost, moved or hidden.

import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { aim, button, confirm, enrol, eventually, Peer, sees, tapAt } from "./rig.js";
import { resize } from "./sight.js";

/** @import { Page } from "playwright-core" */

const box = (/** @type {Page} */ page) => page.getByLabel("Your text");
/** @param {Peer} peer @param {string} field @returns {any[]} */
const all = (peer, field) => peer.ask("status").calls.flatMap((/** @type {any} */ it) => it[field]);

test("a text after a click on Send arrives whole, and a draft stays with its channel and its person", async (t) => {
  const [ana, ben, office] = enrol(t, "Ana,A-1,MED;LOG", "Ben,B-2,MED;LOG");
  await ben.up(await ana.up());
  const page = await ana.page();
  const texts = async (/** @type {string} */ channel) => {
    await button(page, `${channel} 2 on the air`).tap();
    await page.getByRole("region", { name: channel }).getByRole("button", { name: "Texts" }).tap();
    await sees(page, `Texts on ${channel}`);
    return box(page).inputValue();
  };
  await texts("MED");
  for (const words of ["first", "don't cross the bridge"]) {
    await page.keyboard.type(words);
    await button(page, /^Send$/).click();
  }
  await eventually("both", () => all(ben, "texts").length === 2);
  assert.equal(all(ben, "texts")[1].text, "don't cross the bridge");

  await page.keyboard.type("half a thought");
  await confirm(page, "Back");
  assert.equal(await texts("LOG"), "");
  await page.reload();
  assert.equal(await texts("MED"), "half a thought");
  await confirm(page, "Back");

  await texts("LOG");
  await box(page).fill("only for LOG");
  ana.child?.kill("SIGSTOP");
  for (const key of ["Enter", "Escape"]) await page.keyboard.press(key);
  ana.child?.kill("SIGCONT");
  await eventually("the third", () => all(ben, "texts").length === 3);
  assert.equal(await texts("MED"), "half a thought");
  await ana.stop("SIGKILL");
  await page.locator("#desk").waitFor({ state: "hidden" });
  await ana.up(ben);
  assert.equal(await texts("MED"), "half a thought");
  await confirm(page, "Back");

  await button(page, "This device").tap();
  await confirm(page, "End shift");
  await confirm(page, "End shift");
  await button(page, "Take a card").tap();
  await page
    .getByLabel("Or paste the card")
    .fill(readFileSync(join(office.home, "cards/A-1.card"), "utf8"));
  await confirm(page, "Take it");
  await eventually("a new peer", () => page.locator("#desk").isVisible());
  ana.ask("via", ben.ask("status").listen);
  assert.equal(await texts("MED"), "");
});

test("an alert and texts that a stalled peer never took are said to be so, and are not lost", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [ben] = [await ana.admit("Ben"), await ana.admit("Cy")];
  const page = await ben.page();
  const restart = async () => {
    await ben.stop("SIGKILL");
    await ben.start("join");
  };
  await button(page, /^Alert$/).tap();
  const raise = await aim(button(page, "Raise the alert"));
  ben.child?.kill("SIGSTOP");
  await tapAt(page, raise, Date.now());
  await sees(page, "Your alert is NOT raised yet");
  await restart();
  await eventually("the alert", () => all(ana, "alerts").length);
  await page.getByText("NOT raised").waitFor({ state: "hidden" });

  await sees(page, "3 in the call.");
  await button(page, "Safety code").tap();
  await button(page, "Cancel alert").tap();
  await confirm(page, "Cancel alert");
  await eventually("the cancel", () => all(ana, "alerts").length === 0);

  await button(page, "Texts").tap();
  await box(page).fill("one");
  ben.child?.kill("SIGSTOP");
  await page.keyboard.type("\ntwo\n");
  await restart();
  await sees(page, "3 in the call.");
  for (const words of ["one", "two"]) {
    const card = page.locator("#cards .card", {
      hasText: new RegExp(`may NOT have been sent.*: ${words}`),
    });
    await card.getByRole("button", { name: "Send again" }).tap();
  }
  await eventually("both", () => all(ana, "texts").length === 2);
  assert.deepEqual(
    all(ana, "texts").map(({ text }) => text),
    ["one", "two"],
  );
  await page.getByText("may NOT have been sent").waitFor({ state: "hidden" });
});

test("out of reach, Urgent and Alert raise an alert, and End shift asks before it deletes its cancel", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED", "Ben,B-2,MED");
  const page = await (await ana.up()).page();
  await button(page, /^Alert$/).tap();
  await confirm(page, "Raise the alert");
  await button(page, "Cancel alert").tap();
  await confirm(page, "Cancel alert");
  await page.getByText("Your ALERT on").waitFor({ state: "hidden" });
  await tapAt(page, await aim(button(page, /^Urgent$/)), Date.now() - 400, Date.now());
  await sees(page, "Your ALERT on MED");
  const endShift = async () => {
    await button(page, "This device").tap();
    await confirm(page, "End shift");
    await confirm(page, "End shift");
  };
  await button(page, "This device").tap();
  await confirm(page, "End shift");
  await sees(page, "alert still stands");
  assert(await page.getByText("End your shift?").isHidden());
  await page.keyboard.press("Escape");
  await ben.up(ana);
  await sees(page, "Delivered to 1 of 1");

  await ben.stop("SIGKILL");
  ana.ask("alert", "--cancel");
  ana.ask("text", "handover");
  await endShift();
  await sees(page, "Nobody else has the cancel of your alert, or 1 of your texts yet.");
  assert.ok(existsSync(join(ana.home, "card")));
  await confirm(page, "Delete it and go on");
  await button(page, "Take a card").waitFor();
});

test("the header names no other channel than the button, and Urgent alerts the chosen one too", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,CMD;SAR", "Ben,B-2,CMD;SAR");
  await ben.up(await ana.up());
  const page = await ana.page();
  await button(page, "CMD 2 on the air").waitFor();
  await button(page, "SAR 2 on the air").tap();
  await sees(page, "Hold to talk on SAR");
  ben.ask("leave", "SAR");
  await ana.stop("SIGTERM");
  await ana.up(ben);
  await page.goto(ana.ask("page").address);
  await button(page, "CMD 2 on the air").waitFor();
  await sees(page, "SAR has no call yet");
  assert.equal(await page.locator("#own").isVisible(), false);
  await tapAt(page, await aim(button(page, /^Urgent$/)), Date.now() - 400, Date.now());
  await eventually("both alerts", () => all(ana, "alerts").length === 2);
});

test("what does not fit is counted, and a small screen keeps a question beside its answers", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [ben, cy] = [await ana.admit("Ben"), await ana.admit("Cy")];
  const page = await ana.page();
  for (const peer of [ana, ben, cy]) peer.ask("alert");
  for (let number = 0; number < 56; number++) [ben, cy][number % 2]?.ask("text", `text ${number}`);
  await sees(page, "6 alerts and messages");
  await button(page, "Replay").tap();
  await sees(page, "Nothing is kept");
  await confirm(page, "Back");
  await button(page, "Roll call").tap();
  assert.deepEqual(await page.locator(".unaware .who").allTextContents(), ["Ben", "Cy"]);
  await confirm(page, "Back");
  await button(page, "Texts (50+)").tap();
  await sees(page, "6 more are in the log.");

  /** @param {string[]} parts */
  const fit = async (...parts) => {
    for (const [width = 0, height = 0] of [
      [360, 640],
      [844, 390],
    ]) {
      await resize(page, { width, height });
      if (process.env.SHOTS)
        await page.screenshot({ path: `${process.env.SHOTS}/${width}${parts.length}.png` });
      for (const part of parts) {
        // In one look, since a notice may move both.
        const [own, frame] = await page
          .locator(`dialog[open] ${part}`)
          .evaluate((it) =>
            [it, it.closest("dialog")].map((box) => box?.getBoundingClientRect().toJSON()),
          );
        const isInside = own.height > 0 && own.top >= frame.top && own.bottom <= frame.bottom;
        assert.ok(isInside, `${part} at ${width}: ${JSON.stringify([own, frame])}`);
      }
    }
  };
  await fit("h2", "ul", "input");
  await confirm(page, "Back");
  await button(page, /^Alert$/).tap();
  await fit("h2", ".danger");
});
