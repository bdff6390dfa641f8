// What somebody who cannot look is told, at the browser's loudspeaker.

import { test } from "node:test";
import { button, enrol, hold, Peer, pressUrgent, sees } from "./rig.js";
import { forget, hearsTone } from "./tones.js";

test("tones tell of being cut off, back, unheard, asked, and of an urgent press", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  const page = await ana.page();
  await sees(page, "Alone in the call");
  await forget(page);
  await hold(page);
  await hearsTone(page, "unheard");
  await page.mouse.up();

  const ben = await ana.invite("Ben");
  await hearsTone(page, "question");
  ana.ask("vote", "yes");
  await sees(page, "2 in the call.");

  await forget(page);
  ben.child?.kill("SIGSTOP");
  await hearsTone(page, "off the air");
  ben.child?.kill("SIGCONT");
  await hearsTone(page, "on the air");

  const bens = await ben.page();
  await sees(bens, "Hold to talk");
  await forget(bens);
  await pressUrgent(bens);
  await Promise.all([hearsTone(page, "urgent"), hearsTone(bens, "urgent")]);
});

test("a ring sounds at both ends, each in its own way", async (t) => {
  const [ana, ben] = enrol(t, "Ana,MED-1,", "Ben,LOG-2,");
  await ben.up(await ana.up());
  const [anas, bens] = await Promise.all([ana.page(), ben.page()]);
  await sees(bens, "Standing by");
  await button(anas, "Ring One person").tap();
  await anas.keyboard.type("Ben\n");
  await Promise.all([hearsTone(anas, "ring back"), hearsTone(bens, "ring")]);
});
