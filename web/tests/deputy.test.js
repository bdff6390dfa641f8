// A deputy's jobs, on the page alone.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { button, confirm, eventually, isUsable, Peer, sees, shoot } from "./rig.js";

/** Dee is the deputy, and all are up on MED-1. @param {import("node:test").TestContext} t */
async function gather(t) {
  const office = new Peer(t, "Office");
  const [roster, cards] = [join(office.home, "roster.csv"), join(office.home, "cards")];
  const rows = "Dee,D1,MED-1,deputy\nAna,A1,MED-1,\nBen,B1,MED-1,\n";
  writeFileSync(roster, `name,callsign,channels,rights\n${rows}`);
  office.ask("org", "create", "Relief");
  office.ask("org", "enrol", `--roster=${roster}`, `--out=${cards}`);
  /** @param {string} name @param {Peer} [other] */
  const up = (name, other) => {
    const peer = new Peer(t, name);
    peer.ask("init", join(cards, `${name[0]}1.card`));
    return peer.up(other);
  };
  const dee = await up("Dee");
  const [ana, ben] = [await up("Ana", dee), await up("Ben", dee)];
  const page = await dee.page();
  await sees(page, "3 in the call.");
  await button(page, "Change the plan").click();
  await sees(page, "everybody is where their card says");
  return { dee, ana, ben, page };
}

/** @param {Peer} peer @returns {string} */
const channelsOf = (peer) =>
  peer
    .ask("status")
    .channels.map((/** @type {{channel: string}} */ it) => it.channel)
    .join();

test("a deputy moves people by hand and by a sheet, and closes the period", async (t) => {
  const { dee, ana, ben, page } = await gather(t);
  await isUsable(page);
  await shoot(page, "plan");
  const anas = await ana.page();
  await sees(anas, "3 in the call.");
  assert(await anas.locator("#deputy").isHidden());
  await page.getByLabel("Who?").fill("A1, Nobody");
  await page.getByLabel("Put them on").fill("Div C");
  await page.getByLabel("Take them off").fill("MED-1");
  await button(page, /^Move$/).click();
  await sees(page, /nobody on this deputy's roster is called "Nobody"/i);
  await page.getByLabel("Who?").fill("A1");
  await button(page, /^Move$/).click();
  await sees(anas, "You are now on DIV C, and off MED-1.");
  await sees(page, "On DIV C: A1");

  const sheet = join(dee.home, "211.csv");
  writeFileSync(sheet, "Name,Assignment\nBen,Div C\n");
  await page.locator("#plan .file").setInputFiles(sheet);
  await confirm(page, "Only those channels");
  await sees(page, "On DIV C: A1, B1");
  await button(anas, "DIV C 2 on the air").waitFor();

  await button(page, "Close the period").click();
  await confirm(page, "Close it");
  await sees(page, "D1 closed period 1.");
  await eventually("both are back", () => [ana, ben].every((it) => channelsOf(it) === "MED-1"));
});

test("a deputy revokes a lost tablet, which then shows no texts", async (t) => {
  const { ana, ben, page } = await gather(t);
  const bens = await ben.page();
  ana.ask("text", "The key is under the mat");
  await sees(bens, "The key is under the mat");
  await page.getByLabel("Whose device is lost?").fill("ben");
  await button(page, "Revoke").click();
  await confirm(page, "Revoke");
  await sees(page, "Revoked: B1");
  await sees(bens, "Card revoked");
  assert.doesNotMatch(await bens.innerText("body"), /under the mat/);
});

test("a walk-in shows a code, agrees, and is shown with who vouched", async (t) => {
  const { page } = await gather(t);
  const wes = await (await new Peer(t, "Unknown").up()).page();
  await button(wes, "Sign in with a deputy").click();
  await sees(wes, /^MUSTERCODE1/);
  await isUsable(wes);
  await shoot(wes, "walk-in");
  await page.getByLabel("A walk-in's name").fill("Wes Lee");
  await page.getByLabel("Their channels").fill("MED-1");
  await page.getByLabel("Their code").fill(await wes.innerText("#signing-in .ticket"));
  await button(page, "Vouch").click();
  await sees(wes, /D1 of Relief offers this device a card, as Wes Lee/);
  await confirm(wes, "Take it");
  await sees(wes, "4 in the call.");
  await confirm(page, "Back");
  await sees(page, "vouched for by D1");
});
