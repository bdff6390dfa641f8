// Nothing is hidden, taken for read, or taken for something else.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  aim,
  button,
  confirm,
  enrol,
  eventually,
  MUSTER,
  Peer,
  PHONE,
  pressUrgent,
  sees,
  tapAt,
} from "./rig.js";
import { resize } from "./sight.js";

/** @param {Peer} peer @returns {string[]} */
const unread = (peer) =>
  peer.ask("status").calls[0].texts.flatMap((/** @type {any} */ it) => (it.read ? [] : [it.text]));

test("the newest text comes first whatever its channel, and its OK reads no other", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,ALL;MED", "Ben,B-2,ALL;MED");
  await ben.up(await ana.up());
  const page = await ben.page();
  for (const name of ["ALL", "MED"]) await button(page, new RegExp(`^${name} 2`)).waitFor();
  const texts = { "Lunch is at noon": "ALL", "Bring water": "MED", "EVACUATE NOW": "ALL" };
  for (const [text, call] of Object.entries(texts)) {
    ana.ask("text", text, `--call=${call}`);
    await sees(page, text);
  }
  const cards = page.locator("#cards bdi");
  assert.deepEqual(await cards.allTextContents(), Object.keys(texts).reverse());
  await button(page, /^OK$/).first().tap();
  await page.getByText("EVACUATE NOW").waitFor({ state: "hidden" });
  assert.deepEqual(await cards.allTextContents(), ["Bring water", "Lunch is at noon"]);
});

test("with Texts open, a text is either in sight or unread", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben");
  const page = await ben.page();
  await resize(page, PHONE);
  for (let number = 0; number < 12; number++) ana.ask("text", `old ${number}`);
  await button(page, "Texts (12)").tap();
  await eventually("the first is read", () => !unread(ben).includes("old 0"));
  assert(unread(ben).includes("old 11"));
  const list = page.locator("#texts ul");
  await list.hover();
  await eventually("all are read", async () => {
    await page.mouse.wheel(0, 60);
    return unread(ben).length === 0;
  });
  await page.mouse.wheel(0, 600);
  await eventually("the list is at its end", () =>
    list.evaluate((it) => it.scrollTop + it.clientHeight >= it.scrollHeight - 1),
  );

  /** @param {string} text */
  const check = async (text) => {
    ana.ask("text", text);
    const words = page.locator("#texts .words", { hasText: text });
    await words.waitFor();
    // Time to take it for read wrongly.
    await sleep(1000);
    const [own, frame] = await words.evaluate((it) =>
      [it, it.closest("ul")].map((box) => box?.getBoundingClientRect().toJSON()),
    );
    assert(own.height > 0);
    const isInSight = own.top >= frame.top && own.bottom <= frame.bottom;
    if (isInSight) await eventually("it is read", () => !unread(ben).includes(text));
    else assert(unread(ben).includes(text), text);
    return isInSight;
  };
  assert(await check("Take the north road, since the bridge is under water. ".repeat(3).trim()));
  ana.ask("alert");
  await button(page, "Acknowledge").tap();
  for (const text of ["one more", "and another"]) await check(text);
  // A person's scrolling is told at once. A script's is told a frame later, and a scene that came in
  // between would put the list back.
  await list.evaluate((it) => {
    it.scrollTo(0, 0);
    it.dispatchEvent(new Event("scroll"));
  });
  assert(!(await check("while he looks back")));
  await page.locator("#cards").getByText("while he looks back").waitFor();
});

test("a draft outlasts its tab and its call", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,", "Ben,B-2,");
  await ben.up(await ana.up());
  const first = await ben.page();
  spawn(MUSTER, ["ring", "B-2", `--home=${ana.home}`]);
  await button(first, "Answer").tap();
  await button(first, "Texts").tap();
  await first.keyboard.type("give 40 mg");
  const page = await first.context().newPage();
  await page.goto(ben.ask("page").address);
  await button(page, "Texts").tap();
  assert.equal(await page.getByLabel("Your text").inputValue(), "give 40 mg");
  ana.ask("leave");
  await sees(page, "You have NOT sent this, and its call has ended: give 40 mg");
  await button(page, "Discard").tap();
  await first.getByText("give 40 mg").waitFor({ state: "hidden" });
});

test("an alert that a peer never took is not raised as the next person's", async (t) => {
  const [ana, ben, office] = enrol(t, "Ana,A-1,MED", "Ben,B-2,MED");
  const page = await (await ana.up()).page();
  await button(page, /^Alert$/).tap();
  const raise = await aim(button(page, "Raise the alert"));
  ana.child?.kill("SIGSTOP");
  await tapAt(page, raise, Date.now());
  await sees(page, "Your alert is NOT raised yet");
  await ana.stop("SIGKILL");
  ana.ask("init", "--replace", join(office.home, "cards/B-2.card"));
  ana.name = ben.name;
  await ana.up();
  await sees(page, "Ana called for help from this page");
  await sleep(1000);
  assert.doesNotMatch(await page.innerText("body"), /Your ALERT|NOT raised/);
});

test("no channel is muted while one's own alert stands on it", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,LOG;SAR", "Ben,B-2,LOG");
  await ben.up(await ana.up());
  const page = await ana.page();
  await button(page, /^LOG 2/).waitFor();
  const isMuted = () => ana.ask("status").channels[0].muted;
  ana.ask("listen", "LOG", "--mute");
  assert(isMuted());
  await pressUrgent(page);
  await eventually("it is heard", () => !isMuted());
  assert.throws(() => ana.ask("listen", "LOG", "--mute"));
  await button(page, "Cancel alert").tap();
  await confirm(page, "Cancel alert");
  await page.getByText("Your ALERT on").waitFor({ state: "hidden" });
  ana.ask("listen", "LOG", "--mute");
  assert(isMuted());
});

test("another agency's channel cannot be taken for one's own of that name", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,COMMAND", "Ben,B-2,COMMAND");
  const [cy, dee] = enrol(t, "Cy,C-1,COMMAND", "Dee,D-2,COMMAND");
  await ben.up(await ana.up());
  await dee.up(await cy.up());
  const page = await ana.page();
  await button(page, /^COMMAND 2/).waitFor();
  await eventually("their call", () => cy.ask("status").calls[0]?.phase === "live");
  ana.ask("join", cy.ask("invite").ticket);
  const name = `COMMAND#${cy.ask("status").calls[0].call.slice(0, 8)}`;
  await sees(page, `Hold to talk on ${name} (by ticket)`);
  ana.ask("text", "for theirs", `--call=${name}`);
  cy.ask("text", "from theirs");
  ben.ask("text", "from ours");
  await sees(page, new RegExp(`Text from guest Cy on ${name} .by ticket., `));
  await sees(page, /Text from Ben.* on COMMAND, /);
  await button(page, /^COMMAND 2/).tap();
  await sees(page, /^Hold to talk on COMMAND$/);
});

test("a replay that live speech stops says so", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [speaker, page] = await Promise.all([ana.page(), (await ana.admit("Ben")).page()]);
  await button(speaker, "Keep microphone open").tap();
  await sees(page, "Speaking: Ana");
  await button(page, "Replay").tap();
  const play = button(page, /Play Ana/).first();
  // The speech has pauses.
  await eventually("the reason", async () => {
    await play.tap();
    return page.getByText("Live speech comes first").isVisible();
  });
});
