// What the page shows after its peer has been restarted.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, enrol, eventually, MUSTER, Peer, sees, shoot } from "./rig.js";

test("the button is on the chosen channel again, and missed rings are still there", async (t) => {
  const channels = ["BOAT", "CMD", "MED-1", "SAR-1"];
  const [ana, ben] = enrol(t, `Ana,A-1,${channels.join(";")}`, `Ben,B-2,${channels.join(";")}`);
  await ben.up(await ana.up());
  const page = await ana.page();
  const isWhole = () =>
    Promise.all(channels.map((it) => button(page, `${it} 2 on the air`).waitFor()));
  await isWhole();
  spawn(MUSTER, ["ring", "A-1", `--home=${ben.home}`]);
  await sees(page, "is ringing");
  ben.ask("decline");
  /** @type {[string, NodeJS.Signals][]} */
  const turns = [
    ["MED-1", "SIGKILL"],
    ["CMD", "SIGTERM"],
    ["SAR-1", "SIGKILL"],
  ];
  for (const [channel, signal] of turns) {
    await button(page, new RegExp(`^${channel}`)).tap();
    await sees(page, `Hold to talk on ${channel}`);
    await sleep(1000);
    await ana.stop(signal);
    await ana.up(ben);
    await page.goto(ana.ask("page").address);
    await isWhole();
    await sees(page, "Hold to talk");
    assert.equal(await page.innerText("#talk .headline"), `Hold to talk on ${channel}`);
    assert.equal(await page.innerText("#ring .state"), "1 missed");
  }

  // Nor does another channel stand in for one that has no call.
  ben.ask("leave", "SAR-1");
  await ana.stop("SIGTERM");
  await ana.up(ben);
  await page.goto(ana.ask("page").address);
  await button(page, "CMD 2 on the air").waitFor();
  await sees(page, "SAR-1 has no call yet");
  await shoot(page, "silent-channel");
  await button(page, "Urgent").dblclick({ delay: 100 });
  await sees(page, "End urgent");
});

test("a frozen call keeps its name", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--call=North bridge");
  const ben = await ana.admit("Ben");
  await eventually("it is saved", () => ben.ask("status").calls[0].number);
  await Promise.all([ana.stop("SIGKILL"), ben.stop("SIGKILL")]);
  const page = await (await ben.start("join")).page();
  await sees(page, "Off the air");
  assert.equal(await page.innerText("#own"), "North bridge");
});
