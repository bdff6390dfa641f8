// The Busy button, on a network that really is full.
//
// The file runs itself again in a network of its own, whose loopback it may then narrow for UDP.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { button, hold, Peer, sees, shoot } from "./rig.js";
import { forget, hearsTone } from "./tones.js";

/** @import { TestContext } from "node:test" */

/** @param {string} commands */
const tc = (commands) => execFileSync("tc", ["-batch", "-"], { input: commands });

/** @param {TestContext} t */
async function isHeldBackAndGetsThrough(t) {
  execFileSync("ip", ["link", "set", "lo", "up"]);
  const ana = await new Peer(t, "Ana").start("call", "--audio=synthetic");
  for (const name of ["Ben", "Cy", "Di"]) await ana.admit(name, "--audio=synthetic");
  const page = await (await ana.admit("Eve")).page();
  await sees(page, "Hold to talk");
  await forget(page);
  tc(`qdisc add dev lo root handle 1: htb
      class add dev lo parent 1: classid 1:1 htb rate 400kbit
      qdisc add dev lo parent 1:1 bfifo limit 15000
      filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff flowid 1:1\n`);

  await hold(page);
  await Promise.all([button(page, /^Busy/).waitFor(), hearsTone(page, "busy")]);
  await sees(page, "Not heard. Wait for room");
  await sees(page, "Network full");
  await shoot(page, "busy");

  tc("qdisc del dev lo root\n");
  await Promise.all([sees(page, "Heard by 4 of 4"), hearsTone(page, "on the air")]);
}

test("a speaker who does not fit is told Busy, and told when there is room", async (t) => {
  if (process.env.MUSTER_OWN_NETWORK) return isHeldBackAndGetsThrough(t);
  const env = { ...process.env, MUSTER_OWN_NETWORK: "1", NODE_TEST_CONTEXT: undefined };
  const again = ["-rn", process.execPath, fileURLToPath(import.meta.url)];
  const child = spawn("unshare", again, { env, stdio: ["ignore", "pipe", "inherit"] });
  const [report, [status]] = await Promise.all([text(child.stdout), once(child, "exit")]);
  assert.equal(status, 0, report);
});
