// No alert, text or missing person goes off the page with a call, a sender or a restart.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { mkdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  aim,
  button,
  confirm,
  enrol,
  enrolAll,
  eventually,
  MUSTER,
  Peer,
  pressUrgent,
  sees,
  tapAt,
} from "./rig.js";

/** @import { TestContext } from "node:test" */

/** @param {Peer} peer @param {number} size */
const seats = (peer, size) =>
  eventually(`${size} seats`, () => peer.ask("status").calls[0]?.members?.length === size);

/** Three who are up on one channel. @param {TestContext} t */
async function team(t) {
  const [ana, ben, cy] = enrolAll(t, ["Ana,A-1,MED", "Ben,B-2,MED", "Cy,C-3,MED"]);
  assert(ana && ben && cy);
  await ben.up(await ana.up());
  await seats(ana, 2);
  await cy.up(ana);
  for (const peer of [ana, ben, cy]) await seats(peer, 3);
  await eventually("three cards", () => ana.ask("status").calls[0].verified.length === 3);
  return { ana, ben, cy };
}

test("an urgent press's alert and a text outlast their rung call, at both ends", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,", "Ben,B-2,");
  await ben.up(await ana.up());
  const [sender, reader] = await Promise.all([ana.page(), ben.page()]);
  spawn(MUSTER, ["ring", "B-2", `--home=${ana.home}`]);
  await button(reader, "Answer").tap();
  await sees(sender, "Open microphone");
  await pressUrgent(sender);
  ana.ask("text", "second floor");
  await sees(reader, "second floor");
  ana.ask("leave");
  await sees(reader, "The other person hung up.");
  for (const words of ["ALERT from Ana", "second floor"]) await sees(reader, words);
  await sees(sender, "Your ALERT");
  await button(reader, "Acknowledge").tap();
  await button(reader, "Clear").waitFor();
});

test("a returner is alerted though the sender is lost, and a text's sender sees who lacks it", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [, cy, dee] = [await ana.admit("Ben"), await ana.admit("Cy"), await ana.admit("Dee")];
  await ana.admit("Eve");
  const writer = await ana.page();
  cy.child?.kill("SIGSTOP");
  for (const peer of [ana, dee]) await seats(peer, 4);
  ana.ask("text", "first");
  await sees(writer, "3 of 4. Out of touch then: Cy.");
  dee.ask("alert");
  await button(writer, "Acknowledge").tap();
  await dee.stop("SIGKILL");
  await seats(ana, 3);
  cy.child?.kill("SIGCONT");
  const returner = await cy.page();
  await sees(returner, "ALERT from Dee");
  ana.ask("text", "second");
  await sees(returner, "second");
  await button(writer, "Send it now").tap();
  await button(returner, "Texts (2)").tap();
  assert.deepEqual(await returner.locator("#texts .words").allTextContents(), ["first", "second"]);
});

test("a roll call keeps its missing and their true ages, through a sleep and a restart", async (t) => {
  const { ana, ben, cy } = await team(t);
  ana.ask("roll-call");
  await eventually("the roll call", () => ben.ask("status").calls[0].roll_calls.length);
  ben.ask("roll-call", "--answer");
  ana.child?.kill("SIGSTOP");
  await cy.stop("SIGKILL");
  await sleep(12_000);
  ana.child?.kill("SIGCONT");
  const listsCy = async () => {
    await seats(ana, 2);
    const page = await ana.page();
    await button(page, "Roll call").tap();
    await sees(page, "1 of 2 have answered");
    await sees(page, "last contact");
    const row = await page.innerText(".missing");
    assert.match(row, /Cy \(C-3\).*last contact (\d\d+ s|\d+ min)/s);
  };
  await listsCy();
  for (const peer of [ana, ben]) await peer.stop("SIGTERM");
  await ben.up(await ana.up());
  await listsCy();
});

test("a cancel takes the urgent mark away", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [sender, reader] = await Promise.all([ana.page(), (await ana.admit("Ben")).page()]);
  await pressUrgent(sender);
  await sees(reader, "URGENT: Ana");
  await button(sender, "End urgent").tap();
  await button(sender, /^Urgent$/).waitFor();
  await reader.getByText("Speaking: Ana").first().waitFor({ state: "hidden" });
  await sleep(1000);
  await button(sender, "Cancel alert").tap();
  await confirm(sender, "Cancel alert");
  await reader.getByText("ALERT from").waitFor({ state: "hidden" });
  assert.equal(await reader.locator("#alarm").textContent(), "");
});

test("an alert that a stalled peer never took outlasts a reload", async (t) => {
  const { ana, ben } = await team(t);
  const page = await ana.page();
  await button(page, /^Alert$/).tap();
  const raise = await aim(button(page, "Raise the alert"));
  ana.child?.kill("SIGSTOP");
  await tapAt(page, raise, Date.now());
  await sees(page, "Your alert is NOT raised yet");
  await page.goto("about:blank");
  await ana.stop("SIGKILL");
  await page.goto((await ana.up(ben)).ask("page").address);
  await eventually("the alert", () => ben.ask("status").calls[0].alerts.length);
});

test("an unsaved alert that is cancelled elsewhere is not raised again", async (t) => {
  const { ana, ben } = await team(t);
  const [page, file] = [await ana.page(), join(ana.home, "calls/notes")];
  mkdirSync(file);
  await button(page, /^Alert$/).tap();
  await confirm(page, "Raise the alert");
  await sees(page, "Delivered to 2 of 2");
  assert.throws(() => ana.ask("alert", "--cancel"), { status: 23 });
  await button(page, "Cancel alert").waitFor({ state: "hidden" });
  rmSync(file, { recursive: true });
  ana.ask("text", "the disk works");
  await ana.stop("SIGKILL");
  await seats(await ana.up(ben), 3);
  await button(page, "Texts").tap();
  await page.keyboard.type("back\n");
  await eventually("both texts", () => ana.ask("status").calls[0].texts.length === 2);
  assert.deepEqual(ana.ask("status").calls[0].alerts, []);
});

test("a hang-up says what has not left", async (t) => {
  const { ana, ben, cy } = await team(t);
  const page = await ana.page();
  ana.ask("alert");
  await sees(page, "Delivered to 2 of 2");
  for (const peer of [ben, cy]) peer.child?.kill("SIGSTOP");
  ana.ask("alert", "--cancel");
  ana.ask("leave");
  await sees(page, "Nobody else has the cancel of your alert yet.");
});

test("End shift ends a roll call on the second of two channels", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,CMD;MED", "Ben,B-2,CMD;MED");
  await ben.up(await ana.up());
  const page = await ana.page();
  for (const name of ["CMD", "MED"]) await button(page, `${name} 2 on the air`).waitFor();
  ana.ask("roll-call", "MED");
  const stands = () => ben.ask("status").calls.some((/** @type {any} */ it) => it.roll_calls[0]);
  await eventually("the roll call", stands);
  await button(page, "This device").tap();
  await confirm(page, "End shift");
  await confirm(page, "End shift");
  await eventually("its end", () => !stands());
});

test("an old position is shown with its own time and age", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben");
  const [sender, caller] = await Promise.all([ana.page(), ben.page()]);
  // In the middle of a minute, so that no rounding changes how it reads.
  const taken = Date.now() - (Date.now() % 60_000) - 570_000;
  await sender.evaluate((timestamp) => {
    const coords = { latitude: 48.1173, longitude: -11.5, altitude: null, accuracy: 8 };
    const give = (/** @type {Function} */ take) => take({ coords, timestamp });
    Object.assign(navigator.geolocation, { watchPosition: give, getCurrentPosition: give });
  }, taken);
  ana.ask("position", "on");
  await eventually("the fix", () => ana.ask("alert").position);
  ana.ask("position", "off");
  ben.ask("roll-call");
  await button(caller, "Roll call").tap();
  await caller.locator(".places", { hasText: "48.11730" }).waitFor();
  await caller.locator(".missing", { hasText: "Ana" }).waitFor();
  const clock = new Date(taken).toTimeString().slice(0, 5);
  assert.match(await caller.innerText(".places"), new RegExp(`Ana.*48.11730.* at ${clock}`, "s"));
  assert.match(await caller.innerText(".missing"), /Ana.*in touch, at 48.11730.*(9|1\d) min ago/s);
});

test("an alert's sender can see each of ten who have not acknowledged it", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const names = Array.from("CDEFGHIJKL", (letter) => `Team${letter}`);
  const ben = await ana.admit("Ben");
  for (const name of names) await ana.admit(name);
  const page = await ana.page();
  ana.ask("alert");
  await sees(page, "Delivered to 11 of 11");
  ben.ask("acknowledge");
  await sees(page, "Acknowledged by Ben");
  await button(page, "Roll call").tap();
  await page.locator(".unaware").waitFor();
  assert.deepEqual((await page.innerText(".unaware")).match(/Team.|Ben/g), names);
});

/** Runs in the page. Its sockets pass nothing on, until `giveUp` breaks the one that has had an act. */
function loseActs() {
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function () {
    const giveUp = () => {
      WebSocket.prototype.send = send;
      this.onclose?.(new CloseEvent("close"));
    };
    Object.assign(window, { giveUp });
  };
}

test("an earlier alert is no receipt for an urgent press that the line has lost", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [ben, page] = [await ana.admit("Ben"), await ana.page()];
  ana.ask("alert");
  await sees(page, "Delivered to 1 of 1");
  const standing = () => ben.ask("status").calls[0].alerts.at(-1).id;
  const first = standing();
  await page.evaluate(loseActs);
  await page.locator("#urgent").click({ clickCount: 2, delay: 100 });
  await page.locator("#unraised").waitFor();
  await sleep(2000);
  assert(await page.locator("#unraised").isVisible());
  await page.evaluate("giveUp()");
  await eventually("a second alert", () => standing() !== first);
  await page.locator("#unraised").waitFor({ state: "hidden" });
});

test("a text that the line has lost is told of, though its call has ended", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,", "Ben,B-2,");
  await ben.up(await ana.up());
  const page = await ben.page();
  spawn(MUSTER, ["ring", "B-2", `--home=${ana.home}`]);
  await button(page, "Answer").tap();
  await sees(page, "2 in the call.");
  await button(page, "Texts").tap();
  await page.evaluate(loseActs);
  await page.getByLabel("Your text").fill("bring a stretcher");
  await page.keyboard.press("Enter");
  ana.ask("leave");
  await sees(page, "The other person hung up.");
  await page.evaluate("giveUp()");
  await sees(page, "may NOT have been sent, and its call has ended: bring a stretcher");
});

test("an alert stays on the page when its peer ends with the call", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben");
  const page = await ben.page();
  ana.ask("alert");
  await sees(page, "ALERT from Ana");
  ben.ask("leave");
  await sees(page, "Hung up");
  await sees(page, "ALERT from Ana");
});

test("End shift asks again if more would be lost than it has told of", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED", "Ben,B-2,MED");
  await ben.up(await ana.up());
  await seats(ana, 2);
  await ben.stop("SIGKILL");
  ana.ask("text", "one");
  const page = await ana.page();
  await button(page, "This device").tap();
  await confirm(page, "End shift");
  await confirm(page, "End shift");
  await sees(page, "Delete what has not been sent?");
  ana.ask("text", "two");
  await confirm(page, "Delete it and go on");
  await sees(page, "2 of your texts");
  assert.equal(ana.ask("status").unsent.texts, 2);
  await confirm(page, "Delete it and go on");
  await button(page, "Take a card").waitFor();
});
