// A device that is never given a command: its card, its shift, its restarts and its pedal.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import * as fs from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  button,
  confirm,
  enrol,
  eventually,
  folder,
  isUsable,
  Peer,
  sees,
  shoot,
  untilSettingsSay,
} from "./rig.js";

/** @import { Page } from "playwright-core" */

/** Ben is up, and Ana's card is on a blank tablet's desk. @param {import("node:test").TestContext} t */
async function blankTablet(t) {
  const [, ben, office] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  const listen = (await ben.up()).ask("status").listen;
  const tablet = await new Peer(t, "Tablet").start("up", `--via=${listen}`);
  return { ben, tablet, card: join(office.home, "cards/A-1") };
}

/** @param {Page} page */
async function endShift(page) {
  await button(page, "This device").tap();
  await button(page, "End shift").tap();
  await sees(page, "End your shift?");
  await confirm(page, "End shift");
  await button(page, "Take a card").waitFor();
}

test("a tablet takes a card as text, a file or a picture, and forgets it at the shift's end", async (t) => {
  const { ben, tablet, card } = await blankTablet(t);
  const page = await tablet.page();
  const text = fs.readFileSync(`${card}.card`, "utf8");
  /** @param {string} words */
  const paste = async (words) => {
    await button(page, "Take a card").tap();
    await page.getByLabel("Or paste the card").fill(words);
    await button(page, "Take it").tap();
  };
  await paste("hello");
  await sees(page, "This is not a card");
  await button(page, "Take a card").tap();
  await isUsable(page);
  await shoot(page, "card");
  await button(page, "Back").tap();

  const notepad = {
    name: "a.txt",
    mimeType: "text/plain",
    buffer: Buffer.from(`\ufeff${text}`, "utf16le"),
  };
  for (const give of [
    () => paste(`Here you are: ${text}`),
    () => page.setInputFiles("#card .file", notepad),
    () => page.setInputFiles("#card .file", `${card}.png`),
  ]) {
    await give();
    await button(page, "MED-1 2 on the air").waitFor();
    assert.equal(await page.innerText("#me"), "Ana");
    ben.ask("text", "The bridge is out");
    await sees(page, "The bridge is out");
    await endShift(page);
    assert.equal(await page.innerText("#me"), "Tablet");
    assert.doesNotMatch(await page.content(), /The bridge is out/);
    assert.equal(await page.inputValue("#card .text"), "");
    const kept = fs.readdirSync(tablet.home, { recursive: true }).map(String);
    assert.deepEqual(
      kept.filter((name) => /^card|\.call$/.test(name)),
      [],
    );
    await eventually("Ana has left", () => !ben.ask("status").calls[0]?.members.includes("Ana"));
  }
});

test("a shift does not end while its person's alert stands", async (t) => {
  const { ben, tablet, card } = await blankTablet(t);
  const page = await tablet.page();
  await button(page, "Take a card").waitFor();
  await page.setInputFiles("#card .file", `${card}.card`);
  await button(page, "MED-1 2 on the air").waitFor();
  await button(page, "This device").tap();
  await button(page, "End shift").tap();
  await sees(page, "End your shift?");
  tablet.ask("alert");
  await confirm(page, "End shift");
  await sees(page, "Your alert still stands");
  tablet.ask("alert", "--cancel");
  await endShift(page);
  assert.deepEqual(ben.ask("status").calls[0]?.alerts ?? [], []);
});

test("a tablet reads a card with its camera", async (t) => {
  const { tablet, card } = await blankTablet(t);
  const studio = await tablet.page();
  const grey = await studio.evaluate(
    async (bytes) => {
      const context = new OffscreenCanvas(1280, 720).getContext("2d");
      if (!context) throw new Error("there is no canvas");
      context.fillStyle = "#999";
      context.fillRect(0, 0, 1280, 720);
      context.rotate(0.05);
      context.drawImage(
        await createImageBitmap(new Blob([new Uint8Array(bytes)])),
        350,
        10,
        620,
        620,
      );
      return [...context.getImageData(0, 0, 1280, 720).data.filter((_, at) => at % 4 === 1)];
    },
    [...fs.readFileSync(`${card}.png`)],
  );
  await studio.close();
  const [film, head] = [join(folder, "card.y4m"), "YUV4MPEG2 W1280 H720 F10:1 C420jpeg\nFRAME\n"];
  fs.writeFileSync(
    film,
    Buffer.concat([Buffer.from(head), Buffer.from(grey), Buffer.alloc(grey.length / 2, 128)]),
  );
  const page = await tablet.page({ args: [`--use-file-for-fake-video-capture=${film}`] });
  await button(page, "Take a card").tap();
  await button(page, "Scan").tap();
  await button(page, "MED-1 2 on the air").waitFor();
});

test("a page takes a ticket in the middle of a call, and finds each later peer by itself", async (t) => {
  const ana = await new Peer(t, "Ana").up();
  const ben = await new Peer(t, "Ben").start("call", "--call=South");
  await ben.admit("Cat");
  const { address } = ana.ask("page");
  const page = await ana.page();
  await button(page, "Start a call").tap();
  await sees(page, "Alone in the call");
  await button(page, "Join with a ticket").tap();
  await page.getByLabel("Paste the ticket").fill(ben.ask("invite").ticket);
  await confirm(page, "Join");
  await button(page, "Cat").waitFor();

  await ana.stop("SIGKILL");
  await sees(page, "Muster is not answering");
  await ana.up();
  await button(page, "Cat").waitFor();
  await ana.stop("SIGTERM");
  await sees(page, "Hung up");
  await ana.up();
  await button(page, "Start a call").waitFor();
  await page.reload();
  await button(page, "Start a call").waitFor();
  // The first key may have been shown to whoever had the port in between.
  await page.goto(address);
  await sees(page, "This page's key has expired");
});

test("a pedal talks while it is held, a second raises an alert, and losing it mutes", async (t) => {
  const devices = fs.mkdtempSync(join(folder, "dev-"));
  const pedal = join(devices, "input/event7");
  fs.mkdirSync(join(devices, "input"));
  execFileSync("mkfifo", [pedal]);
  const ben = await new Peer(t, "Ben").start("call");
  const ana = new Peer(t, "Ana");
  // Its /dev holds only the stand-in for the pedal, and what any program needs.
  const needs = "for it in null urandom; do touch $0/$it; mount --bind /dev/$it $0/$it; done";
  ana.wrapper = [
    "unshare",
    "-rm",
    "sh",
    "-ec",
    `${needs}; mount --rbind $0 /dev; exec "$@"`,
    devices,
  ];
  await ana.start("join", ben.ask("invite").ticket);
  await ben.admit("Cat");
  let plug = fs.openSync(pedal, "r+");
  /** @param {number} code @param {number} value */
  const key = (code, value) =>
    fs.writeSync(plug, new Uint16Array([0, 0, 0, 0, 0, 0, 0, 0, 1, code, value, 0]));
  const page = await ana.page();
  await button(page, "This device").tap();
  for (const [role, code] of Object.entries({ talk: 30, alert: 48 })) {
    await button(page, `Pick the ${role} key`).tap();
    await sees(page, "Press it now");
    for (const value of [1, 2]) key(code, value);
    await sees(page, `Key ${code} of event7`);
    await sleep(1200);
    key(code, 0);
  }
  assert.deepEqual(ana.ask("status").calls[0].alerts, [], "a long pick raises no alert");
  await isUsable(page);
  await shoot(page, "settings");

  // A pick that was given up takes no key.
  await button(page, "Pick the talk key").tap();
  await sees(page, "Press it now");
  for (const value of [1, 0]) key(48, value);
  await page.locator("#settings .close").tap();
  await sleep(1500);
  for (const value of [1, 0]) key(31, value);

  // It lasts through a restart.
  await ana.stop("SIGKILL");
  await ana.start("join");
  await sees(page, "Hold to talk");
  await button(page, "Cat").waitFor();
  const isHeard = () => ben.ask("status").calls[0].playing.length > 0;
  key(30, 1);
  await eventually("Ana is heard", isHeard);
  key(30, 0);
  await eventually("Ana is silent", () => !isHeard());
  key(30, 1);
  await sees(page, "Talking");
  fs.closeSync(plug);
  await sees(page, "Hold to talk");
  await eventually("Ana is silent", () => !isHeard());

  await page.close();
  plug = fs.openSync(pedal, "r+");
  await sleep(1500);
  const isAlerted = () => ben.ask("status").calls[0].alerts.length > 0;
  for (const value of [1, 0]) key(48, value);
  await sleep(1500);
  assert(!isAlerted(), "a bump raises no alert");
  key(48, 1);
  await eventually("the alert is raised", isAlerted);

  // A hold that is over by the time that it is read counts by the events' own times.
  key(48, 0);
  ana.ask("alert", "--cancel");
  await eventually("the alert is cancelled", () => !isAlerted());
  const event = (/** @type {number} */ second) => [
    second,
    0,
    0,
    0,
    0,
    0,
    0,
    0,
    1,
    48,
    1 - second,
    0,
  ];
  fs.writeSync(plug, new Uint16Array([0, 1].flatMap(event)));
  await eventually("the alert is raised again", isAlerted);

  // A hold whose start was lost shows by its repeats, and raises one alert.
  ana.ask("alert", "--cancel");
  await eventually("that one is cancelled", () => !isAlerted());
  key(48, 2);
  await eventually("the repeats raise it", isAlerted);
  ana.ask("alert", "--cancel");
  key(48, 2);
  await sleep(1500);
  await eventually("the same hold raises no second", () => !isAlerted());
});

/** Ana ends her shift with nobody to record it, which takes 3 s. @param {import("node:test").TestContext} t */
async function endShiftUnheard(t) {
  const [ana, ben] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  await ana.up(await ben.up());
  const page = await ana.page();
  await button(page, "Ben").waitFor();
  await button(page, "This device").tap();
  await button(page, "End shift").tap();
  await sees(page, "End your shift?");
  await sleep(1500);
  ben.child?.kill("SIGSTOP");
  await untilSettingsSay(page, "restarting", () => confirm(page, "End shift"));
  await sleep(300);
  return ana;
}

test("a request to stop is not forgotten as a shift ends", async (t) => {
  const ana = await endShiftUnheard(t);
  ana.child?.kill("SIGTERM");
  await eventually("it has ended", () => ana.child?.exitCode === 0);
});

test("an alert that is raised as a shift ends calls that off", async (t) => {
  const ana = await endShiftUnheard(t);
  let printed = "";
  ana.child?.stdout?.on("data", (data) => (printed += data));
  assert.throws(() => ana.ask("alert"), /It goes to the first that it joins/);
  await eventually("it has started again", () => printed.includes('"event":"started"'));
  assert.equal(ana.ask("status").name, "Ana");
  ana.ask("alert", "--cancel");
});
