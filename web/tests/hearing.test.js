// Who hears this device and who is missing, on the page.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, enrol, enrolAll, eventually, hold, isUsable, Peer, sees, shoot } from "./rig.js";

/** @import { Page } from "playwright-core" */

const recorded = (/** @type {Peer} */ peer) => `--speaker=${peer.home}/heard.wav`;

/** Talks for two seconds. @param {Page} page */
async function talk(page) {
  await hold(page);
  await sleep(2000);
  await page.mouse.up();
}

test("a call in which nobody listens is not on the air, even before a press", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben");
  const page = await ana.page();
  await sees(page, "2 in the call. 1 not listening.");
  await sees(page, "Not heard");
  assert.doesNotMatch(await page.innerText("body"), /On the air/);
  await button(page, "Ben cannot hear").waitFor();
  await ben.page();
  await sees(page, "On the air");
});

test("somebody in reach who has restarted is not taken for a listener", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const others = [await ana.admit("Ben", "--audio=synthetic"), await ana.admit("Cy")];
  const page = await ana.page();
  await sees(page, "3 in the call.");
  await Promise.all(others.map((it) => it.stop("SIGKILL")));
  await others[0]?.start("join", "--audio=synthetic");
  await sees(page, "1 without the key");
  await sees(page, "Cut off: 1 of 3");
  assert.match(await page.innerText("#status"), /Nobody can hear you/);
});

test("a press of which a second is lost was heard in part", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben", recorded(ana));
  const [page, port] = [await ana.page(), ben.ask("status").listen.split(":")[1]];
  await hold(page);
  await sees(page, "Heard by 1 of 1");
  await sleep(2000);
  const rule = `type filter hook input priority 0; udp dport ${port} drop;`;
  execFileSync("nft", [`table inet cut { chain in { ${rule} }; }`]);
  await sleep(1000);
  execFileSync("nft", ["delete table inet cut"]);
  await sleep(2000);
  await page.mouse.up();
  await sees(page, "Only part of that was heard");
  const bens = await ben.page();
  await sees(bens, "You were out of touch for some or all of it");
  await sees(bens, "Hold to talk");
});

test("a frozen call that was left behind casts no doubt on later presses", async (t) => {
  const rows = ["Ana,A-1,MED-1", "Ben,B-2,MED-1", "Cy,C-3,MED-1"];
  const [ana, ben, cy] = /** @type {[Peer, Peer, Peer]} */ (enrolAll(t, rows));
  await ana.up();
  await Promise.all([ben.up(ana), cy.up(ana)]);
  await eventually("all are in", () => cy.ask("status").calls[0]?.members.length === 3);
  cy.child?.kill("SIGSTOP");
  await sleep(2000);
  await Promise.all([ana.stop("SIGINT"), ben.stop("SIGINT")]);
  await ana.up(await ben.up());
  const [anas, bens] = await Promise.all([ana.page(), ben.page()]);
  await sees(anas, "2 in the call.");
  cy.child?.kill("SIGCONT");
  await sleep(5000);
  for (let press = 0; press < 3; press++) {
    await sees(anas, "On the air");
    await talk(anas);
    await sees(anas, /Last heard by 1 of|Nobody heard/);
    await sleep(3000);
    assert.match(await anas.innerText("#talk"), /Last heard by 1 of/);
  }
  assert.doesNotMatch(await bens.innerText("body"), /You missed talk/);
});

test("a good ticket takes down the failure of a dead one", async (t) => {
  const gone = await new Peer(t, "Cy").start("call");
  const dead = gone.ask("invite").ticket;
  await gone.stop("SIGKILL");
  const ana = await new Peer(t, "Ana").start("call", "--audio=synthetic");
  const page = await (await new Peer(t, "Ben").up()).page();
  const join = async (/** @type {string} */ ticket) => {
    await button(page, "Join with a ticket").press("Enter");
    await page.getByLabel("Paste the ticket").fill(ticket);
    await page.keyboard.press("Enter");
  };
  await join(dead);
  await sees(page, "Out of a call");
  const good = ana.ask("invite").ticket;
  await join(good.slice(0, -9));
  await sees(page, /ticket is damaged/);
  await join(good);
  await sees(page, "On the air");
  assert.doesNotMatch(await page.innerText("body"), /Out of a call|damaged/);
});

test("a tile is amber while somebody is lost, until they return or are cleared", async (t) => {
  const rows = ["Ana,A-1,MED-1", "Ben,B-2,MED-1", "Cy,C-3,MED-1", "Di,D-4,MED-1"];
  const [ana, ...others] = /** @type {[Peer, Peer, Peer, Peer]} */ (enrolAll(t, rows));
  const [ben, cy, di] = others;
  const page = await (await ana.up()).page();
  const via = `--via=${ana.ask("status").listen}`;
  for (const it of others) await it.start("up", via, recorded(it));
  const tile = async (/** @type {string} */ state, /** @type {string} */ mood) => {
    await button(page, new RegExp(`^MED-1 ${state}$`))
      .and(page.locator(`[data-mood=${mood}]`))
      .waitFor();
  };
  await tile("4 on the air", "good");
  await button(page, "Di (D-4)").waitFor();
  di.child?.kill("SIGSTOP");
  await tile("3 on the air 1 lost", "doubtful");
  await sees(page, /Lost on MED-1, just now/);
  await sees(page, "Di (D-4).");
  await button(page, /Di#\w+ \(D-4\) dropped/).waitFor();
  await shoot(page, "lost");
  await isUsable(page);
  di.child?.kill("SIGCONT");
  await tile("4 on the air", "good");

  await ben.stop("SIGINT");
  await tile("3 on the air", "good");
  await cy.stop("SIGKILL");
  await tile("2 on the air 1 lost", "doubtful");
  await button(page, "Clear").press("Enter");
  await tile("2 on the air", "good");
});

test("a carrier that never answers turns every channel amber", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  await ana.start("up", "--via=127.0.0.1:9");
  await ben.start("up", `--via=${ana.ask("status").listen}`, recorded(ben));
  const page = await ana.page();
  await button(page, "MED-1 2 on the air No carrier")
    .and(page.locator("[data-mood=doubtful]"))
    .waitFor();
  await sees(page, "No answer from 127.0.0.1:9.");
  assert.equal(ana.ask("status").lost_carriers[0].address, "127.0.0.1:9");
  assert.equal(ana.ask("text", "Evacuate").lacks_carrier, true);
  ana.ask("alert");
  await sees(page, "Delivered to 1 of 1. No carrier answers, so other sites may lack it.");
  await button(page, "Clear").press("Enter");
  await page.locator("#channels [data-mood=good]").waitFor();
});
