// Finding one's way on the page: among 60 people, under a dialog, and with no keyboard.

import assert from "node:assert/strict";
import { test } from "node:test";
import { button, confirm, eventually, isUsable, Peer, PHONE, sees, shoot, TABLET } from "./rig.js";
import { resize } from "./sight.js";

/** @import { Page } from "playwright-core" */

/** Nothing covers or clips them, at either size. @param {Page} page @param {(string | RegExp)[]} texts */
async function keepsInView(page, ...texts) {
  for (const viewport of [PHONE, TABLET]) {
    await resize(page, viewport);
    await page.locator("main").evaluate((main) => main.scrollTo(0, main.scrollHeight));
    for (const text of texts) {
      const shown = page.getByText(text).filter({ visible: true }).first();
      const isOnTop = await shown.evaluate((element) => {
        const { left, right, top, bottom } = element.getBoundingClientRect();
        const at = (/** @type {number} */ y) => document.elementFromPoint((left + right) / 2, y);
        return [top + 2, bottom - 2].every((y) => element.contains(at(y)));
      });
      assert(isOnTop, `${text} at ${viewport.width} px`);
    }
  }
}

test("one of 60 is quick to find, and the state, a vote and the speaker stay in view", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--call=North bridge");
  const others = { lukasz: "Łukasz", oneil: "O’Neil", soren: "Søren" };
  const teams = Array.from({ length: 53 }, (_, at) => `TEAM-${at + 1}`);
  const long = "लक्ष्मीनारायण वेंकटसुब्रमण्यम कृष्णमूर्ति";
  const jose = await ana.admit("José Núñez", "--audio=none");
  for (const name of [long, ...teams.toReversed(), ...Object.values(others)]) {
    await ana.invite(name, "--audio=none");
  }
  await ana.admit("Zoe", "--audio=none");
  const page = await ana.page();
  await sees(page, "60 in the call.");
  const names = () => page.locator(".name").allTextContents();
  const sorted = ["Ana", "José Núñez", ...Object.values(others), ...teams, "Zoe", long];
  assert.deepEqual(await names(), sorted);
  await sees(page, "Hold to talk");
  await shoot(page, "crowd");
  await isUsable(page);

  await page.getByRole("searchbox").tap();
  await page.keyboard.type("nunez jo");
  assert.deepEqual(await names(), ["José Núñez"]);
  for (const [typed, name] of Object.entries({ ...others, "o'neil": others.oneil })) {
    await page.getByRole("searchbox").fill(typed);
    assert.deepEqual(await names(), [name]);
  }
  await page.getByRole("searchbox").clear();
  assert.equal((await names()).length, 60);

  await button(page, "Keep microphone open").tap();
  jose.ask("expel", "TEAM-7");
  const essentials = [
    /On the air|Not heard/,
    "Speaking: Ana",
    "Expel TEAM-7 from North bridge?",
    /^Yes$/,
  ];
  await keepsInView(page, ...essentials);
  await shoot(page, "crowd-vote");
  await button(page, "Safety code").tap();
  await keepsInView(page, ...essentials);
  await shoot(page, "crowd-dialog");
  await isUsable(page);
});

test("a dialog closes when it no longer applies", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben", "--audio=none");
  const page = await ana.page();
  const closes = () => page.getByRole("dialog").waitFor({ state: "hidden" });
  await button(page, "Invite").tap();
  await sees(page, "Scan to join");
  ana.ask("invite", "--cancel");
  await closes();
  await button(page, "Ben").tap();
  await sees(page, "Expel Ben from Ana's call?");
  ben.ask("leave");
  await closes();
  await sees(page, "Alone in the call");
});

test("two tablets with no card start and join a call without a command", async (t) => {
  const [ana, ben] = [await new Peer(t, "Ana").up(), await new Peer(t, "Ben").up()];
  const [anas, bens] = await Promise.all([ana.page(), ben.page()]);
  /** @param {string} text */
  const enter = async (text) => {
    await button(bens, "Join with a ticket").tap();
    await bens.getByRole("textbox").fill(text);
    await confirm(bens, "Join");
  };
  await sees(bens, "Standing by");
  await shoot(bens, "no-card");
  await isUsable(bens);
  await enter("hello");
  await eventually("it says why not", () => bens.innerText("#notices"));
  // Both clicks come before the page hears of the call.
  await button(anas, "Start a call").evaluate((start) => {
    for (const _ of [1, 2]) start.dispatchEvent(new MouseEvent("click"));
  });
  await button(anas, "Invite").first().tap();
  await sees(anas, "Scan to join");
  assert.equal(ana.ask("status").calls.length, 1);
  await enter(`Here it is: ${await anas.innerText("#invitation .ticket")}`);
  await sees(bens, "2 in the call.");
  for (const page of [anas, bens]) {
    assert.doesNotMatch(await page.innerText("body"), /muster [a-z]|`| --/);
  }
});
