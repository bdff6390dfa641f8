// A peer that stalls, while its page's sound and gestures wait on two sockets.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, eventually, hold, Peer, sees } from "./rig.js";
import { isLoud, useTone } from "./speech.js";

test("what is said while muted is not sent after a stall, whichever comes first", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const file = join(ana.home, "heard.wav");
  await ana.admit("Rec", `--speaker=${file}`, "--rate=8000");
  const page = await ana.page();
  const say = await useTone(page);
  const isHeard = () => isLoud(file);

  for (let round = 0; round < 3; round++) {
    await button(page, /Hold to talk/).hover();
    ana.child?.kill("SIGSTOP");
    await say(0.3);
    await sleep(500);
    await say(0);
    await sleep(500);
    await page.mouse.down();
    ana.child?.kill("SIGCONT");
    await sleep(1000);

    ana.child?.kill("SIGSTOP");
    await page.mouse.up();
    await say(0.3);
    await sleep(500);
    await say(0);
    await sleep(500);
    ana.child?.kill("SIGCONT");
    await sees(page, "Hold to talk");
    await sleep(1000);
  }
  assert(!isHeard());

  await hold(page);
  await say(0.3);
  await eventually("a press is heard", isHeard);
});
