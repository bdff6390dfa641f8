// A notice goes once it would be taken for news of what has come since.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { button, enrol, MUSTER, Peer, sees, vote } from "./rig.js";

test("a second rung call does not say that the other person hung up", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,", "Ben,B-2,");
  await ben.up(await ana.up());
  const page = await ana.page();
  const ring = async () => {
    spawn(MUSTER, ["ring", "A-1", `--home=${ben.home}`]);
    await button(page, "Answer").tap();
    await sees(page, "Open microphone");
  };
  await ring();
  ben.ask("leave");
  await sees(page, "The other person hung up.");
  await ring();
  assert.doesNotMatch(await page.innerText("#notices"), /hung up/);
});

test("a vote that is repeated has one outcome", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben", "--audio=none");
  await ana.admit("Cy", "--audio=none");
  const page = await ana.page();
  await sees(page, "3 in the call.");
  ben.ask("expel", "Cy");
  await vote(page, "No");
  await sees(page, "has failed");
  ben.ask("expel", "Cy");
  await vote(page, "Yes");
  await sees(page, "is carried");
  assert.doesNotMatch(await page.innerText("#notices"), /has failed/);
});
