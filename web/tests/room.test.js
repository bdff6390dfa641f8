// What matters stays in sight: among many channels, on a small phone, and with text at 200%.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  button,
  confirm,
  enrol,
  enrolAll,
  eventually,
  isUsable,
  LAPTOP,
  Peer,
  PHONE,
  sees,
  shoot,
  TABLET,
} from "./rig.js";
import { inSight, resize } from "./sight.js";

/** @import { Page } from "playwright-core" */

const SMALL = { width: 360, height: 640 };

/** As the browser's own setting does it. @param {Page} page */
async function doubleText(page) {
  const browser = await page.context().newCDPSession(page);
  await browser.send("Page.setFontSizes", { fontSizes: { standard: 32, fixed: 26 } });
  await resize(page, LAPTOP);
  await page.waitForFunction(() => getComputedStyle(document.documentElement).fontSize === "32px");
}

test("channels whose names differ only at the end can be told apart at every size", async (t) => {
  const [north, south] = ["SEARCH-AND-RESCUE-NORTH", "SEARCH-AND-RESCUE-SOUTH"];
  const [ana, ben] = enrol(t, `Ana,A-1,${north};${south}`, `Ben,B-2,${north};${south}`);
  await ben.up(await ana.up());
  const page = await ana.page();
  await button(page, `${north} 2 on the air`).waitFor();
  await button(page, `${south} 2 on the air`).tap();
  await sees(page, `Hold to talk on ${south}`);
  const names = [page.locator("#talk .headline"), page.locator("#channels bdi").last()];
  for (const size of [SMALL, PHONE, TABLET, LAPTOP]) {
    await resize(page, size);
    await inSight(`names-${size.width}`, ...names);
  }
  await doubleText(page);
  await inSight("names-large", ...names, button(page, "Urgent"));
  await button(page, /^Mixer/).tap();
  await inSight("mixer-large", button(page, "Back"));
  assert.equal(await page.locator("#mixer").evaluate((it) => it.scrollWidth - it.clientWidth), 0);
});

test("a small phone shows who rings, the whole QR code, and what a search finds", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,", "Maria Fernanda Albuquerque,MEDIC-12,");
  await ben.up(await ana.up());
  const [page, bens] = await Promise.all([ana.page(), ben.page()]);
  await resize(page, SMALL);
  await button(page, "Start a call").tap();
  await button(page, "Invite").tap();
  await inSight("qr-small", page.locator("#invitation canvas"), button(page, "Back"));
  await button(page, "Back").tap();

  const names = ["Bo", "Cy", "Di", "Ed", "Flo", "Gus", "Hal", "Zed"];
  await Promise.all(names.map((name) => ana.admit(name, "--audio=none")));
  await page.getByRole("searchbox").tap();
  await page.keyboard.type("zed");
  await inSight("search-small", page.getByRole("searchbox"), button(page, "Zed"));

  await button(bens, /^Ring/).tap();
  await bens.keyboard.type("Ana\n");
  await inSight("rung-small", page.locator("#ringing-title"), button(page, "Answer"));
});

test("at 200% a vote shows its question with its answers, and the QR code fits", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  const page = await ana.page();
  await doubleText(page);
  await button(page, "Invite").tap();
  await inSight("qr-large", page.locator("#invitation canvas"), button(page, "Back"));
  const side = await page
    .locator("#invitation canvas")
    .evaluate((it) => Math.min(it.clientWidth, it.clientHeight));
  assert(side >= 176, `${side} px`);
  await ana.invite("Maria Fernanda Albuquerque", "--audio=none");
  const answers = ["Yes", "No"].map((name) => page.getByRole("button", { name, exact: true }));
  await inSight("vote-large", page.locator("#questions strong"), ...answers);
  await answers[1]?.tap();
  await eventually("the log has it", () => ana.ask("log").event === "not_admitted");
});

test("frozen channels share one card, and the chosen one stays right below the tiles", async (t) => {
  const frozen = Array.from({ length: 12 }, (_, at) => `TEAM-${at + 1}`);
  const rows = [`Dot,D-1,ZULU ${frozen.join(" ")}`, `Gil,G-1,${frozen.join(" ")}`, "Zed,Z-1,ZULU"];
  const [dot, gil, zed] = enrolAll(t, rows);
  assert(dot && gil && zed);
  await gil.up(await dot.up());
  await zed.up(dot);
  const page = await dot.page();
  for (const name of frozen) await button(page, `${name} 2 on the air`).waitFor();
  await button(page, "ZULU 2 on the air").tap();
  await gil.stop("SIGKILL");
  await sees(page, "12 other channels may need a regroup.");
  await inSight("frozen", button(page, "Show them"));
  assert.equal(await page.getByRole("list", { name: "People" }).count(), 1);
  await button(page, "Show them").tap();
  await shoot(page, "regroups");
  await isUsable(page);
  await button(page, "Regroup TEAM-12").tap();
  await confirm(page, "Regroup");
  await sees(page, "11 other channels may need a regroup.");
  await sees(page, "Hold to talk on ZULU");
});

test("somebody who is expelled under `up` is still told so after the news has gone", async (t) => {
  const [ana, ben, cy] = enrolAll(t, ["Ana,A-1,MED-1", "Ben,B-2,MED-1", "Cy,C-3,MED-1"]);
  assert(ana && ben && cy);
  await ben.up(await ana.up());
  await cy.up(ana);
  const page = await cy.page();
  await button(page, "MED-1 3 on the air").waitFor();
  await eventually("a call of three", () => ana.ask("status").calls[0].members.length === 3);
  ana.ask("expel", "Cy");
  await eventually("the question", () => ben.ask("vote").polls.length);
  ben.ask("vote", "yes");
  await sees(page, "Out of MED-1");
  await page.waitForTimeout(16_000);
  await button(page, "MED-1 Expelled").waitFor();
  await page.locator("#standby").getByText("This device has been expelled").waitFor();
});
