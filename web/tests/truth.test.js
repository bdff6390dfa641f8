// What the page says of votes, listeners and cards is so.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { copyFileSync, existsSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  button,
  confirm,
  ENV,
  enrol,
  eventually,
  folder,
  hold,
  LAPTOP,
  MUSTER,
  Peer,
  sees,
  TABLET,
  vote,
} from "./rig.js";
import { resize } from "./sight.js";

/** @param {import("node:test").TestContext} t */
async function callOfFive(t) {
  const ana = await new Peer(t, "Ana").start("call");
  const admit = (/** @type {string} */ name) => ana.admit(name);
  return {
    ana,
    ben: await admit("Ben"),
    cy: await admit("Cy"),
    di: await admit("Di"),
    eve: await admit("Eve"),
  };
}

test("a page that was left open learns that its device was expelled meanwhile", async (t) => {
  const { ana, ben, cy, eve } = await callOfFive(t);
  const page = await eve.page();
  await sees(page, "5 in the call.");
  await eve.stop("SIGKILL");
  ana.ask("expel", "Eve");
  for (const member of [ben, cy]) {
    await eventually("it is asked", () => member.ask("vote").polls.length);
    member.ask("vote", "yes");
  }
  await eventually("it is carried", () => !ana.ask("vote").polls.length);
  await sees(page, "Muster is not answering");
  await eve.start("join", "--no-page");
  await sees(page, "This device has been expelled");
});

test("a picture with two cards' codes is refused", async (t) => {
  const [, , office] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  const tablet = await new Peer(t, "Tablet").start("up");
  const page = await tablet.page();
  await button(page, "Take a card").waitFor();
  const cards = ["A-1", "B-2"].map((it) => [...readFileSync(join(office.home, `cards/${it}.png`))]);
  const both = await page.evaluate(async (files) => {
    const canvas = new OffscreenCanvas(1600, 800);
    for (const [at, bytes] of files.entries()) {
      const image = await createImageBitmap(new Blob([Uint8Array.from(bytes)]));
      canvas.getContext("2d")?.drawImage(image, at * 800, 0, 800, 800);
    }
    return [...new Uint8Array(await (await canvas.convertToBlob()).arrayBuffer())];
  }, cards);
  await page.setInputFiles("#card .file", {
    name: "sheet.png",
    mimeType: "image/png",
    buffer: Buffer.from(both),
  });
  await sees(page, "several QR codes");
  assert(!existsSync(join(tablet.home, "card")));
});

test("a shift begins and ends though the program's file has gone", async (t) => {
  const [, , office] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  const [tablet, program] = [new Peer(t, "Tablet"), join(folder, "muster")];
  copyFileSync(MUSTER, program);
  const child = spawn(program, tablet.options("up", "--json"), { env: ENV, stdio: "ignore" });
  t.after(() => child.kill("SIGKILL"));
  await eventually("it is up", () => existsSync(join(tablet.home, "run/control")));
  const page = await tablet.page();
  await button(page, "Take a card").waitFor();
  rmSync(program);
  await page.setInputFiles("#card .file", join(office.home, "cards/A-1.png"));
  await sees(page, "MED-1");
  await button(page, "This device").tap();
  await button(page, "End shift").tap();
  await confirm(page, "End shift");
  await eventually("it is nobody's", async () => (await page.innerText("#me")) === "Tablet");
});

test("a vote that nobody answered has lapsed, and has not failed", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  const [page, xi] = [await ana.page(), await ana.invite("Xi")];
  await sees(page, /Let Xi/);
  await xi.stop("SIGKILL");
  await sees(page, /has lapsed: too few answered/);
});

test("whoever is voted out of a frozen call reads so", async (t) => {
  const { ana, ben, cy, di, eve } = await callOfFive(t);
  const page = await eve.page();
  ben.ask("expel", "Eve");
  await eventually("Cy is asked", () => cy.ask("vote").polls.length);
  cy.ask("vote", "yes");
  await sees(page, "2 yes");
  await eventually("Ana has both", () => ana.ask("vote").polls[0]?.yes === 2);
  await Promise.all([ben, cy, di].map((it) => it.stop("SIGKILL")));
  await sees(page, "Cut off");
  ana.ask("vote", "yes");
  await sees(page, "Voted out");
  ana.ask("regroup");
  await sleep(2000);
  await sees(page, "The members have voted to expel this device");
  assert.doesNotMatch(await page.innerText("main"), /You can talk|Regroup/);
  assert.doesNotMatch(await page.innerText("body"), /are voting/);
});

test("a person's yes is still theirs after a restart", async (t) => {
  const { ana, ben } = await callOfFive(t);
  const page = await ben.page();
  ana.ask("expel", "Eve");
  await sees(page, /Expel Eve/);
  await vote(page, "Yes");
  await sees(page, "You said yes");
  await eventually("it is counted", () => ana.ask("vote").polls[0]?.yes === 2);
  await ben.stop("SIGKILL");
  await sees(page, "Muster is not answering");
  await ben.start("join");
  await sees(page, /said yes/);
  assert.match(await page.innerText("#questions"), /You said yes/);
});

test("an answer to a knock stands after a restart, and is not asked for again", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  const agrees = async (/** @type {Peer} */ peer) => {
    await eventually(`${peer.name} is asked`, () => peer.ask("vote").polls.length);
    peer.ask("vote", "yes");
  };
  const [ben] = await Promise.all([ana.admit("Ben"), agrees(ana)]);
  const [cy] = await Promise.all([ana.admit("Cy"), agrees(ana), agrees(ben)]);
  const [page] = [await cy.page(), await ana.invite("Xi")];
  await sees(page, /Let Xi/);
  await vote(page, "Yes");
  await eventually("it is counted", () => ana.ask("vote").polls[0]?.yes === 1);
  await cy.stop("SIGKILL");
  await sees(page, "Muster is not answering");
  await cy.start("join");
  await sees(page, /Let Xi/);
  assert.match(await page.innerText("#questions"), /You said yes/);
});

test("a listener who loses words in a short outage is named, and no longer counted", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  await ana.admit("Ben", `--speaker=${ana.home}/ben.wav`);
  const cy = await ana.admit("Cy", `--speaker=${ana.home}/cy.wav`);
  const [page, port] = [await ana.page(), cy.ask("status").listen.split(":")[1]];
  const rule = `type filter hook input priority 0; udp dport ${port} drop;`;
  await hold(page);
  await sees(page, "Heard by 2 of 2");
  execFileSync("nft", [`table inet cut { chain in { ${rule} }; }`]);
  await sleep(800);
  await page.mouse.up();
  execFileSync("nft", ["delete table inet cut"]);
  await sees(page, /Cy.* may have missed what you said/);
  await sees(page, "Last heard by 1 of 2");
  await eventually("Cy is told", () => cy.ask("status").calls[0].missed_talk.length);
});

test("a tile keeps the callsign of a speaker who has left", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  const page = await (await ana.up()).page();
  await ben.start("join", "MED-1", "--audio=synthetic", `--via=${ana.ask("status").listen}`);
  await sees(page, /: B-2/);
  await ben.stop("SIGTERM");
  await sees(page, "Alone in the call");
  assert.match(String(await page.textContent("#channels .note")), /: B-2$/);
});

test("a ring that a crash cuts short is listed as missed", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  await ben.up(await ana.up());
  const page = await ana.page();
  const ring = spawn(MUSTER, ["ring", "A-1", `--home=${ben.home}`]);
  await sees(page, "is ringing");
  const desk = join(ana.home, "desk");
  await eventually("it is saved", () => existsSync(desk) && readFileSync(desk).includes("B-2"));
  await ana.stop("SIGKILL");
  ring.kill();
  await ben.stop("SIGKILL");
  await ana.up();
  await sees(page, "1 missed");
});

test("a call of two promises no vote on an expulsion", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  await ana.admit("Ben");
  const page = await ana.page();
  await button(page, /^Ben/).tap();
  await sees(page, "In a call of two nobody can expel the other");
  assert.equal(await button(page, /^Expel$/).count(), 0);
});

test("a page that has only an earlier run's key says that", async (t) => {
  const ana = await new Peer(t, "Ana").up();
  const { address } = ana.ask("page");
  const page = await ana.page();
  await sees(page, "Standing by");
  await page.goto("about:blank");
  await ana.stop("SIGTERM");
  await ana.up();
  ana.ask("page");
  await page.goto(address);
  await sees(page, "This page's key has expired");
});

test("sixteen channels leave a callsign whole and a missed ring in sight", async (t) => {
  const channels = Array.from({ length: 16 }, (_, at) => `TAC-${at + 1}`).join(";");
  const [ana, ben] = enrol(t, `Ana,A-1,${channels}`, `Ben,LOGISTICS-12,${channels}`);
  const page = await (await ana.up()).page();
  await ben.start("join", "TAC-1", "--audio=synthetic", `--via=${ana.ask("status").listen}`);
  await sees(page, /: LOGISTICS-12/);
  for (const size of [TABLET, LAPTOP]) {
    await resize(page, size);
    const faults = await page.evaluate(() => {
      const box = (/** @type {string} */ it) => document.querySelector(it)?.getBoundingClientRect();
      const text = document.createRange();
      text.selectNodeContents(document.querySelector("#channels .note")?.lastChild ?? document);
      return {
        cut: text.getBoundingClientRect().right > Number(box("#channels .note")?.right) + 1,
        below: Number(box("#ring")?.bottom) > Number(box("main")?.bottom),
      };
    });
    assert.deepEqual(faults, { cut: false, below: false });
  }
});

test("at 200% a vote and a notice leave room for a ticket's code", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  const page = await ana.page({ microphone: "refused" });
  await resize(page, { width: TABLET.width / 2, height: TABLET.height / 2 });
  await ana.invite("Xi");
  await Promise.all([sees(page, /Let Xi/), sees(page, "The microphone was refused")]);
  await button(page, "Invite").press("Enter");
  await page.locator("#invitation[open]").waitFor();
  const [code, room] = await page.evaluate(() =>
    ["#invitation canvas", "#invitation"].map((it) =>
      document.querySelector(it)?.getBoundingClientRect().toJSON(),
    ),
  );
  assert(code && room && code.height > 150 && code.y >= room.y, JSON.stringify({ code, room }));
  assert(code.y + code.height <= room.y + room.height);
});
