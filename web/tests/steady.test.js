// A tap counts for the button that it was aimed at, or for none.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { aim, button, enrol, LAPTOP, MUSTER, Peer, sees, shoot, tapAt, vote } from "./rig.js";
import { resize } from "./sight.js";

/** @import { Page } from "playwright-core" */

/**
 * Taps 100 ms after `change` has left so many of `selector`, and sees that tap refused.
 * @param {Page} page @param {{x: number, y: number}} point @param {() => unknown} change
 * @param {{selector: string, count: number}} left
 */
async function tapTooLate(page, point, change, left) {
  const watch = await page.evaluateHandle(
    ({ selector, count }) => ({
      changedAt: new Promise((resolve) => {
        const look = () =>
          document.querySelectorAll(selector).length === count && resolve(Date.now());
        new MutationObserver(look).observe(document.body, { subtree: true, childList: true });
      }),
    }),
    left,
  );
  change();
  const changedAt = Number(await watch.evaluate((it) => it.changedAt));
  await sleep(100);
  await Promise.all([
    sees(page, "The page changed as you tapped."),
    tapAt(page, point, changedAt + 100),
  ]);
}

test("a Yes is not moved by a notice, nor taken by the card that slides into its place", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  const page = await ana.page();
  await sees(page, "Hold to talk");
  const yes = (/** @type {string} */ hasText) =>
    page.locator("fieldset", { hasText }).locator(".yes");
  for (const name of ["Sam", "Eve", "Ben"]) {
    await ana.invite(name, "--audio=none");
    await yes(name).waitFor();
  }
  await shoot(page, "three-votes");
  ana.ask("vote", "no", "Sam");
  await sees(page, /The vote to let Sam.* has failed/);
  await sleep(800);
  const bens = await aim(yes("Ben"));
  await page.getByText("has failed").waitFor({ state: "hidden" });
  assert.deepEqual(await aim(yes("Ben")), bens);

  await tapTooLate(page, bens, () => ana.ask("vote", "no", "Ben"), {
    selector: "fieldset",
    count: 1,
  });
  await shoot(page, "tap-refused");
  assert.deepEqual(await aim(yes("Eve")), bens);
  assert.equal(ana.ask("vote").polls[0].mine, null);
  await vote(page, "Yes");
  await sees(page, "2 in the call.");
});

test("a Yes has one place, however long its question is", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  const page = await ana.page();
  const places = [];
  for (const name of ["I", "W".repeat(24)]) {
    await ana.invite(name, "--audio=none");
    const yes = page.locator("fieldset", { hasText: `Let ${name}#` }).locator(".yes");
    places.push(await aim(yes));
    ana.ask("vote", "no");
    await yes.waitFor({ state: "detached" });
  }
  assert.deepEqual(places[0], places[1]);
});

test("a tap that was meant for one person does not pick the next", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben", "--audio=none");
  await ana.admit("Cy", "--audio=none");
  const page = await ana.page();
  await sees(page, "Hold to talk");
  const bens = await aim(button(page, "Ben"));
  await tapTooLate(page, bens, () => ben.child?.kill("SIGINT"), {
    selector: ".people li",
    count: 2,
  });
  assert.equal(await page.getByRole("dialog").count(), 0);
});

test("neither a long line of speakers nor an alarm moves a tile", async (t) => {
  const channels = "MED-1;SEARCH-AND-RESCUE-NORTH";
  const [ana, ben] = enrol(
    t,
    `Ana Maria da Silva Santos,DISPATCH-1,${channels}`,
    `Ben Okafor,B-2,${channels}`,
  );
  await ben.up(await ana.up());
  const [page, bens] = await Promise.all([ana.page(), ben.page()]);
  await resize(page, LAPTOP);
  await button(page, "MED-1 2 on the air").tap();
  await button(bens, /^SEARCH.* 2 on the air/).tap();
  await sees(page, "Hold to talk on MED-1");
  await sees(bens, "Hold to talk on SEARCH");
  // Until both pages play, the list marks who cannot hear.
  await page.locator("#channels [data-mood=good]").nth(1).waitFor();
  await page.getByText("cannot hear").first().waitFor({ state: "detached" });
  const places = () => Promise.all([/^MED-1/, /^Ana/].map((it) => button(page, it).boundingBox()));
  const before = await places();
  for (const one of [page, bens]) await button(one, "Keep microphone open").tap();
  await sees(page, /Speaking: .*, /);
  assert.deepEqual(await places(), before);
  const press = spawn(MUSTER, [
    "talk",
    "SEARCH-AND-RESCUE-NORTH",
    "--urgent",
    `--home=${ben.home}`,
  ]);
  t.after(() => press.kill());
  await sees(page, "URGENT: Ben");
  assert.deepEqual(await places(), before);
  await shoot(page, "alarm-among-channels");
});

test("a person whose button moves as the finger lands is refused, and taps again", async (t) => {
  const page = await (await new Peer(t, "Ana").start("call")).page();
  await aim(button(page, "Safety code"));
  await button(page, "Safety code").evaluate((it) =>
    it.addEventListener("pointerdown", () => it.setAttribute("data-means", "new"), { once: true }),
  );
  await Promise.all([
    sees(page, "The page changed as you tapped."),
    button(page, "Safety code").tap(),
  ]);
  await page.getByRole("dialog").waitFor();
});

test("a person whose button slides from under the finger taps again", async (t) => {
  const page = await (await new Peer(t, "Ana").start("call")).page();
  await sees(page, "Hold to talk");
  await button(page, "Safety code").evaluate((/** @type {HTMLElement} */ it) => {
    const slide = () => {
      it.style.translate = "0 150px";
      it.classList.add("slid");
    };
    it.addEventListener("pointerdown", slide, { once: true });
  });
  await button(page, "Safety code").tap();
  assert.equal(await page.getByRole("dialog").count(), 1);
});
