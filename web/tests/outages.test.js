// What a person is told, and where their words go, during and after an outage.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, enrolAll, eventually, hold, MUSTER, Peer, sees } from "./rig.js";

/** Starts a command, and leaves it running. @param {Peer} peer @param {string[]} args */
function begin(peer, ...args) {
  const command = spawn(MUSTER, [...args, "--json", `--home=${peer.home}`]);
  peer.test.after(() => command.kill());
  return command;
}

test("a page opens no sockets to a dead peer, which would have the browser hold back the next", async (t) => {
  const ana = await new Peer(t, "Ana").up();
  const page = await ana.page();
  await button(page, "Take a card").waitFor();
  await ana.stop("SIGKILL");
  await sees(page, "Muster is not answering");
  let sockets = 0;
  page.on("websocket", () => sockets++);
  await sleep(3000);
  assert(sockets < 3, `${sockets} sockets`);
  await ana.up();
  await sees(page, "Standing by");
});

test("a page has its sound again, though its peer died while that was loading", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [ben, page] = [await ana.admit("Ben"), await ana.page()];
  await page.addInitScript(() => {
    const { addModule } = Worklet.prototype;
    Worklet.prototype.addModule = async function (address) {
      Worklet.prototype.addModule = addModule;
      await new Promise((load) => Object.assign(window, { load }));
      return addModule.call(this, address).finally(() => Object.assign(window, { tried: true }));
    };
  });
  await page.reload();
  await page.waitForFunction(() => "load" in window);
  await ana.stop("SIGKILL");
  await page.evaluate("load()");
  await page.waitForFunction(() => "tried" in window);
  await sees(page, "Muster is not answering");
  const listeners = () => ben.ask("status").calls[0].listeners.length;
  await eventually("she is missed", () => !listeners());
  await ana.start("join");
  await eventually("she listens", listeners);
});

test("the refusal of one card goes when another is taken", async (t) => {
  const [, office] = enrolAll(t, ["Ana,A-1,"]);
  assert(office);
  const page = await (await new Peer(t, "Spare").up()).page();
  for (const card of ["no card", readFileSync(join(office.home, "cards/A-1.card"), "utf8")]) {
    await button(page, "Take a card").press("Enter");
    await page.locator("#card .text").fill(card);
    await page.keyboard.press("Enter");
    if (card === "no card") await page.locator("#notices > *").waitFor();
  }
  await sees(page, "You can be rung.");
  assert.equal(await page.innerText("#notices"), "");
});

test("gpsd's absence is told, and it is found again after its host's power cut", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  let events = "";
  ana.child?.stdout.on("data", (line) => {
    events += line;
  });
  ana.ask("position", "on", "--gpsd=127.0.0.1:2947");
  await eventually("the trouble is told", () => events.includes("Cannot read gpsd"));
  const gpsd = createServer().listen(2947, "127.0.0.1").unref();
  const [link] = await once(gpsd, "connection");
  await once(link, "data");
  link.write('{"class":"TPV","mode":2,"lat":48,"lon":11}\n');
  await eventually("a fix", () => ana.ask("position").position);
  const cut =
    "table inet cut { chain in { type filter hook input priority 0; tcp sport 2947 drop; }; }";
  execFileSync("nft", [cut]);
  await once(link.resetAndDestroy(), "close");
  execFileSync("nft", ["flush ruleset"]);
  await once(gpsd, "connection", { signal: AbortSignal.timeout(30_000) });
});

test("after a crash in a rung call, a text goes to the channel", async (t) => {
  const [ana, ben, cy] = enrolAll(t, ["Ana,A-1,MED-1", "Ben,B-2,MED-1", "Cy,C-3,MED-1"]);
  assert(ana && ben && cy);
  await ben.up(await ana.up());
  await cy.up(ana);
  const isOnChannel = () => ana.ask("status", "--call=MED-1").calls[0].in_touch.length === 3;
  await eventually("all are on the channel", isOnChannel);
  const ringing = once(begin(ana, "ring", "Ben"), "exit");
  await eventually("it rings", () => ben.ask("status").ring);
  ben.ask("answer");
  await ringing;
  await ana.stop("SIGKILL");
  await once(begin(ben, "leave"), "exit");
  await ana.up(cy);
  await eventually("Ana is back", isOnChannel);
  await eventually(
    "with a seat",
    () => ana.ask("status", "--call=MED-1").calls[0].phase === "live",
  );
  assert.equal(ana.ask("text", "the bridge is down").of, 2);
});

test("a press on all channels is said again where it was missed", async (t) => {
  const rows = ["Ana,A-1,MED-1;LOG-1", "Ben,B-2,MED-1", "Cy,C-3,LOG-1"];
  const [ana, ben, cy] = enrolAll(t, rows);
  assert(ana && ben && cy);
  await ben.up(await ana.up());
  await cy.start("up", `--via=${ana.ask("status").listen}`, `--speaker=${cy.home}/heard.wav`);
  const page = await ana.page();
  await button(page, "LOG-1 2 on the air").waitFor();
  await button(page, "MED-1 2 on the air").press("Enter");
  await sees(page, "Hold to talk on MED-1");
  await eventually("Cy listens", () => ana.ask("status", "--call=LOG-1").calls[0].listeners.length);
  await button(page, /^Mixer/).press("Enter");
  await page.locator("#mixer .all").press("Enter");
  await sees(page, "Hold to talk on 2");
  await hold(page);
  await eventually("Cy hears", () => cy.ask("replay", "--list").transmissions.length);
  await page.mouse.up();
  await sees(page, "may have missed what you said");
  const [line] = await once(begin(ana, "replay", "--say-again").stdout, "data");
  assert.match(String(line), new RegExp(ben.ask("status").calls[0].call));
});

test("a talk goes on when a second one is stopped", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const first = begin(ana, "talk", "--no-timeout");
  await once(first.stdout, "data");
  const second = begin(ana, "talk");
  await once(second.stdout, "data");
  second.kill("SIGKILL");
  await sleep(2000);
  assert.equal(first.exitCode, null);
});

test("a newcomer is told that somebody who was dropped before it came has missed its talk", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [, cy] = [await ana.admit("Ben"), await ana.admit("Cy")];
  await cy.stop("SIGKILL");
  await eventually("Cy is dropped", () => ana.ask("status").calls[0].dropped.length);
  const page = await (await ana.admit("Dee")).page();
  await hold(page);
  await sees(page, "Nobody hears you");
  await page.mouse.up();
  await sees(page, /Cy.* may have missed what you said/);
});
