// What the pages say of a revoked card.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { button, enrol, eventually, isUsable, MUSTER, sees, shoot } from "./rig.js";

/** @import { Peer } from "./rig.js" */

/** Revokes B-2, and tells `holder`. @param {Peer} office @param {Peer} holder */
function revoke(office, holder) {
  const file = join(office.home, "notices.txt");
  office.ask("org", "revoke", "B-2", `--out=${file}`);
  holder.ask("notice", file);
}

test("twelve channels with a revoked device have one warning, which names the chosen one", async (t) => {
  const channels = Array.from({ length: 12 }, (_, at) => `CH-${at + 1}`).join(";");
  const [ana, ben, office] = enrol(t, `Ana,A-1,${channels}`, `Ben Okafor,B-2,${channels}`);
  await ben.up(await ana.up());
  const page = await ana.page();
  await eventually("all are up", async () => (await button(page, "2 on the air").count()) === 12);
  await button(page, "CH-7").first().tap();
  await sees(page, "Hold to talk on CH-7");
  ben.child?.kill("SIGSTOP");
  revoke(office, ana);
  await sees(page, /^CH-7 and 11 other calls: .* Ben Okafor \(B-2\) .* only a regroup removes it/);
  await shoot(page, "revoked-on-twelve");
  await isUsable(page);
  assert.match(await page.innerText("#status"), /Nobody can hear you/);
});

test("a revoked device, its caller and an unasked voter are told the truth", async (t) => {
  const [ana, ben, office] = enrol(t, "Ana,A-1,MED-1", "Ben Okafor,B-2,MED-1");
  await ben.up(await ana.up());
  const [anas, bens] = await Promise.all([ana.page(), ben.page()]);
  await sees(anas, "2 in the call.");
  const guest = await ana.admit("Gus", "--audio=none");
  await sees(anas, "3 in the call.");
  revoke(office, ana);
  await sees(anas, "1 yes, 0 no, 2 needed.");
  assert.match(await anas.innerText("#questions"), /Your device said yes by itself/);
  await shoot(anas, "unasked-vote");
  await eventually("the guest is asked", () => guest.ask("vote").polls.length);
  const guests = await guest.page();
  await sees(guests, /Its card is revoked/);
  await sees(guests, /Ben Okafor \(B-2\) is still in this call\. It cannot hear you/);
  guest.ask("vote", "yes");

  await sees(bens, "Card revoked");
  assert.doesNotMatch(await bens.innerText("#channels"), /Expelled/);
  await button(bens, "MED-1 Refused").waitFor();
  assert.doesNotMatch(await bens.innerText("body"), /You can be rung/);
  await shoot(bens, "card-revoked");
  const { stderr } = spawnSync(MUSTER, ["ring", "okafor", `--home=${ana.home}`]);
  assert.match(String(stderr), /the card of B-2 has been revoked/);
});
