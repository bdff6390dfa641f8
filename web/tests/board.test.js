// The board, on the page.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { button, confirm, eventually, isUsable, MUSTER, Peer, sees, shoot } from "./rig.js";

test("a watcher sees 1,500 teams with the troubled first, searches them, and joins its own", async (t) => {
  const office = new Peer(t, "Office");
  const [roster, cards] = [join(office.home, "roster.csv"), join(office.home, "cards")];
  const crews = Array.from({ length: 100 }, (_, row) => {
    const channels = Array.from({ length: 15 }, (_, at) => `CREW-${row * 15 + at}`);
    return `Crew ${row},K-${row},${channels.join(";")},`;
  });
  const rows = ["Ana,A-1,MED,watch", "Ben,B-2,MED,", "Cy,C-3,MED,", ...crews];
  writeFileSync(roster, `name,callsign,channels,rights\n${rows.join("\n")}\n`);
  office.ask("org", "create", "Relief");
  office.ask("org", "enrol", `--roster=${roster}`, `--out=${cards}`);
  const [ana, ben, cy] = ["A-1", "B-2", "C-3"].map((callsign) => {
    const peer = new Peer(t, callsign);
    peer.ask("init", join(cards, `${callsign}.card`));
    return peer;
  });
  assert(ana && ben && cy);
  await ana.up();
  execFileSync(MUSTER, ["leave", "MED", `--home=${ana.home}`]);
  await cy.up(await ben.up(ana));
  const [post, member] = await Promise.all([ana.page(), ben.page()]);
  await sees(member, "2 in the call.");
  assert.equal(await button(member, "Board").count(), 0);

  await button(post, "Board").tap();
  await sees(post, "Teams: 1500 not heard from, 1 well.");
  await sees(member, "Watched by Ana (A-1)");
  await sees(member, "2 in the call.");
  await confirm(post, "Back");
  cy.ask("alert", "--text", "Roof is down");
  await sees(post, "ALERT on the board: MED.");
  await button(post, "Board").tap();
  const teams = post.locator("#board li");
  await teams.first().getByText("Roof is down").waitFor();
  assert.equal(await teams.count(), 1501);
  await teams.last().scrollIntoViewIfNeeded();
  await post.getByLabel("Find a team").fill("crew-149");
  await eventually("it is searched", async () => (await teams.count()) === 12);
  await teams.first().getByText("Roof is down").waitFor();
  await post.getByLabel("Find a team").fill("roof");
  await shoot(post, "board");
  await isUsable(post);

  await button(post, "Clear MED").tap();
  await confirm(post, "Clear");
  await sees(post, "Teams: 1500 not heard from, 1 well.");
  await post.getByLabel("Find a team").fill("med");

  await button(post, "Join MED").tap();
  await sees(member, "3 in the call.");
  await button(post, "Board").tap();
  await button(post, "Stop watching").tap();
  await member.getByText("Watched by").waitFor({ state: "hidden" });
});
