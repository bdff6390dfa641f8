// Browsers on another host as a laptop's handsets.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Lan } from "./lan.js";
import {
  button,
  confirm,
  enrol,
  eventually,
  hold,
  isUsable,
  MUSTER,
  Peer,
  SPEECH,
  sees,
  shoot,
  untilSettingsSay,
} from "./rig.js";
import { isLoud, likeness, listen, useTone } from "./speech.js";

/** @import { Page } from "playwright-core" */

/** @param {Page} page @param {number} [least] */
async function hearsSpeech(page, least = 0.9) {
  await eventually("the sentence is heard", async () => {
    const { forwards, backwards } = likeness(await listen(page), SPEECH);
    return forwards > least && forwards > backwards + 0.1;
  });
}

/** A laptop that is up on a LAN, with its settings open. @param {import("node:test").TestContext} t */
async function laptopOnLan(t, name = "Lea") {
  const [lan, laptop] = [await new Lan(t).plug(), new Peer(t, name)];
  laptop.listen = `${lan.near}:0`;
  const desk = await (await laptop.up()).page();
  return { lan, laptop, desk };
}

/** The addresses of its certificate and its page. @param {Page} desk @param {string} name */
async function addHandset(desk, name) {
  await button(desk, "This device").press("Enter");
  await desk.getByLabel("Whose is it?").fill(name);
  await desk.keyboard.press("Enter");
  await desk.locator("#pairing[open]").waitFor();
  const [certificate = "", page = ""] = await desk.locator("#pairing .address").allInnerTexts();
  return { certificate, page };
}

/** Lets `listen` hear what the handset plays, from its next call on. @param {Page} phone */
function tap(phone) {
  return phone.evaluate(() => {
    const [context, play] = [new AudioContext(), HTMLMediaElement.prototype.play];
    const output = new GainNode(context);
    output.connect(context.destination);
    HTMLMediaElement.prototype.play = function () {
      const stream = /** @type {MediaStream} */ (this.srcObject);
      context.createMediaStreamSource(stream).connect(output);
      return play.call(this);
    };
  });
}

/** Runs in the page. Twelve echo cancellers would be too much for a small test machine. */
function spareTheMicrophone() {
  const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  navigator.mediaDevices.getUserMedia = () => open({ audio });
}

/** @param {Page} phone @param {Peer} member */
async function joinWith(phone, member, shown = " in the call.") {
  await button(phone, "Join with a ticket").press("Enter");
  await phone.getByLabel("Paste the ticket").fill(member.ask("invite").ticket);
  await phone.keyboard.press("Enter");
  await sees(phone, shown);
}

/** @param {Page} phone @param {boolean} hidden */
function setLocked(phone, hidden) {
  return phone.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, hidden);
}

test("a handset is paired once, talks under loss, and returns after its laptop's crash", async (t) => {
  const { lan, laptop, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  await isUsable(desk);
  await shoot(desk, "pairing");
  await eventually("the name is known", () => lan.lookUp(new URL(page).hostname) === lan.near);
  await assert.rejects(lan.browse(page), /CERT_AUTHORITY_INVALID/);
  const { fingerprint256 } = new X509Certificate(readFileSync(lan.install(certificate)));
  assert.equal(await desk.innerText(".fingerprint"), fingerprint256.replaceAll(":", " "));
  await desk.close();
  const phone = await lan.browse(page);
  await sees(phone, "Hal");
  const late = await lan.browse(page);
  await sees(late, "This handset is not paired");
  await late.close();

  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben", "--audio=none");
  const anas = await ana.page();
  await tap(phone);
  await joinWith(phone, ana);
  await sees(anas, "keys with Lea");
  await shoot(phone, "handset");
  await sleep(2000);
  const before = lan.traffic();
  await sleep(4000);
  const { up, down, at } = lan.traffic();
  const kilobits = [up - before.up, down - before.down].map((it) => (8 * it) / (at - before.at));
  t.diagnostic(`in silence, ${kilobits.join(" kbit/s up and ")} kbit/s down`);
  assert(Math.max(...kilobits) < 80);

  for (const loss of [0, 10]) {
    lan.lose(loss);
    await hold(phone);
    await Promise.all([hearsSpeech(anas, 0.85), sees(phone, "Heard by 1 of 2")]);
    await phone.mouse.up();
    await hold(anas);
    await Promise.all([hearsSpeech(phone, 0.85), sees(anas, "Heard by 1 of 2")]);
    await anas.mouse.up();
  }
  lan.lose(0);
  await button(anas, "Keep microphone open").tap();
  await setLocked(phone, true);
  await sees(anas, "Nobody hears you");
  await setLocked(phone, false);
  await sees(anas, "Heard by 1 of 2");

  await laptop.stop("SIGKILL");
  await Promise.all([sees(phone, "Muster is not answering"), sees(anas, "Nobody hears you")]);
  await laptop.up();
  await Promise.all([hearsSpeech(phone), sees(anas, "Heard by 1 of 2")]);

  await button(anas, /Hal/).tap();
  await confirm(anas, "Expel");
  await eventually("Ben's vote", () => ben.ask("vote").polls.length);
  ben.ask("vote", "yes");
  await sees(phone, "this device has been expelled");
});

test("speech that the network holds up does not reach somebody who joins meanwhile", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const phone = await lan.browse(page);
  const ana = await new Peer(t, "Ana").start("call");
  await joinWith(phone, ana);
  const say = await useTone(phone);
  await button(phone, "Keep microphone open").tap();
  await eventually("Hal is heard", () => ana.ask("status").calls[0].playing.length);

  const file = join(ana.home, "heard.wav");
  lan.hold(true);
  await say(0.3);
  await sleep(400);
  await say(0);
  await ana.admit("Rec", `--speaker=${file}`, "--rate=8000");
  await sleep(300);
  lan.hold(false);
  await sleep(2500);
  assert(!isLoud(file));
  await say(0.3);
  await eventually("what is said later is heard", () => isLoud(file));
});

/** Runs in the page. The socket of the next act passes nothing on, until `unstick` is called. */
function stickTheSocket() {
  const { send, close } = WebSocket.prototype;
  WebSocket.prototype.send = function (first) {
    WebSocket.prototype.send = send;
    const held = [first];
    Object.assign(this, { send: (/** @type {string} */ act) => held.push(act), close() {} });
    const unstick = () => {
      for (const act of held) send.call(this, act);
      close.call(this);
      return new Promise((closed) => this.addEventListener("close", () => closed(0)));
    };
    Object.assign(window, { unstick, giveUp: () => this.onclose?.(new CloseEvent("close")) });
  };
}

test("a stuck socket holds up no press, ends no later one, and loses no alert", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const phone = await lan.browse(page);
  const ana = await new Peer(t, "Ana").start("call");
  await joinWith(phone, ana);
  const frames = () => ana.ask("status").calls[0].speakers[0]?.frames ?? 0;
  const isHeard = (before = frames()) => eventually("Hal is heard", () => frames() > before + 60);

  await phone.evaluate(stickTheSocket);
  await hold(phone);
  await isHeard();
  await phone.mouse.up();
  await phone.evaluate("giveUp()");
  await hold(phone);
  await button(phone, /Hold to talk/).waitFor({ state: "hidden" });
  await phone.evaluate("unstick()");
  await isHeard();
  assert.equal(await phone.getAttribute("#talk", "aria-pressed"), "true");

  await phone.mouse.up();
  await phone.evaluate(stickTheSocket);
  await phone.evaluate(() => {
    const { send } = RTCDataChannel.prototype;
    /** @this {RTCDataChannel} @param {unknown} data */
    function withoutActs(data) {
      if (typeof data !== "string") Reflect.apply(send, this, [data]);
    }
    Object.assign(RTCDataChannel.prototype, { send: withoutActs });
  });
  await button(phone, /^Alert/).press("Enter");
  await confirm(phone, "Raise the alert");
  await phone.evaluate("giveUp()");
  await sees(phone, "Cancel alert");
});

test("a handset takes a card, and comes on its channel with the longest of names", async (t) => {
  const { lan, laptop, desk } = await laptopOnLan(t, "Л".repeat(64));
  const [, ben, office] = enrol(t, `${"Ж".repeat(64)},A-1,MED-1`, "Ben,B-2,MED-1");
  ben.listen = laptop.listen;
  await ben.up();
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const phone = await lan.browse(page);
  await sees(phone, "Hal");
  await button(phone, "Take a card").waitFor();
  await phone.setInputFiles("#card .file", join(office.home, "cards/A-1.card"));
  await button(phone, "MED-1 2 on the air").waitFor();
  assert.deepEqual(Object.values(ben.ask("status").calls[0].holders), [`${"Л".repeat(10)}…`]);
});

test("one laptop carries twelve, none of whom can act as another", async (t) => {
  const { lan, laptop, desk } = await laptopOnLan(t);
  const ana = await new Peer(t, "Ana").start("call");
  const anas = await ana.page();
  /** @type {Page[]} */
  const phones = [];
  for (let number = 0; number < 12; number++) {
    const { certificate, page } = await addHandset(desk, `H${number}`);
    await desk.keyboard.press("Escape");
    if (!phones[0]) lan.install(certificate);
    // The one that is listened to has a browser to itself, and the rest share one.
    const phone = await (phones[1]?.context().newPage() ?? lan.browse(page));
    if (phones.push(phone) > 2) await phone.goto(page);
    await (number ? phone.evaluate(spareTheMicrophone) : tap(phone));
    await joinWith(phone, ana);
  }
  const [first, second] = phones;
  assert(first && second);
  await hold(anas);
  await Promise.all([sees(anas, "Heard by 12 of 12"), hearsSpeech(first)]);
  await anas.mouse.up();

  const key = await first.evaluate(() => localStorage.getItem("secret")?.split(".")[0] ?? "");
  /** The answer to `act`, or "refused". @param {Page} page @param {object} act */
  const attempt = (page, act, path = "/settings") =>
    page.evaluate(
      ([key, act, path]) =>
        new Promise((resolve) => {
          const socket = new WebSocket(`${location.origin.replace("http", "ws")}${path}`, key);
          socket.onopen = () => socket.send(act);
          socket.onmessage = ({ data }) => data.startsWith('{"problem"') && resolve(data);
          socket.onclose = () => resolve("refused");
        }),
      /** @type {const} */ ([key, JSON.stringify(act), path]),
    );
  assert.equal(await attempt(second, { add_handset: "Eve" }), "refused");
  assert.equal(await attempt(desk, { add_handset: "Eve" }), "refused");
  assert.match(await attempt(first, { add_handset: "Eve" }), /cannot do that/);
  const share = { note: [null, { share: { cot: `udp://${ana.ask("status").listen}` } }] };
  assert.match(await attempt(first, share, "/scene"), /Only a command/);

  await button(desk, "This device").tap();
  await button(desk, "Remove H0").tap();
  await confirm(desk, "Remove");
  await eventually("H0 has left", () => ana.ask("status").calls[0].members.length === 12);
  const homes = () => readdirSync(join(laptop.home, "handsets")).filter((it) => it !== "root");
  await eventually("its home is deleted", () => homes().length === 11);
  await laptop.stop("SIGTERM");
  await sees(anas, "Alone in the call");
});

test("Pair again asks, and then puts a phone out, though no other scans the code", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  await eventually("the name is known", () => lan.lookUp(new URL(page).hostname) === lan.near);
  lan.install(certificate);
  const phone = await lan.browse(page);
  await sees(phone, "Standing by");
  await desk.keyboard.press("Escape");
  await button(desk, "This device").press("Enter");
  await button(desk, "Pair again: Hal").press("Enter");
  await sees(desk, "is paired, and may be in use");
  await confirm(desk, "Back");
  await button(desk, "This device").press("Enter");
  await sees(desk, /^Paired$/);
  await button(desk, "Pair again: Hal").press("Enter");
  await confirm(desk, "Cut it off and pair");
  await phone.locator("#ending").waitFor();
  await phone.reload();
  await sees(phone, "This handset is not paired");
});

test("Pair again asks before it cuts off somebody who has called for help", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  await eventually("the name is known", () => lan.lookUp(new URL(page).hostname) === lan.near);
  lan.install(certificate);
  const phone = await lan.browse(page);
  await button(phone, /^Alert$/).tap();
  await confirm(phone, "Raise the alert");
  await sees(phone, "Your ALERT");
  await button(desk, "This device").press("Enter");
  await button(desk, "Pair again: Hal").press("Enter");
  await sees(desk, "its person may need help");
  await sleep(1500);
  assert(await phone.locator("#ending").isHidden());
  await confirm(desk, "Cut it off and pair");
  await phone.locator("#ending").waitFor();
});

test("a pairing code leaves the screen when it expires", async (t) => {
  const { desk } = await laptopOnLan(t);
  await desk.evaluate(() => {
    const wait = window.setTimeout;
    /** @type {(act: Function, ms: number, ...rest: unknown[]) => number} */
    const hurried = (act, ms, ...rest) => wait(act, ms >= 600_000 ? 3000 : ms, ...rest);
    Object.assign(window, { setTimeout: hurried });
  });
  await addHandset(desk, "Hal");
  await sees(desk, "The code for Hal has expired.");
  assert(await desk.locator("#pairing").isHidden());
});

test("a handset counts as a listener only while its player runs", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const phone = await lan.browse(page);
  await sees(phone, "Hal");
  // As a browser does that has seen no tap.
  await phone.evaluate(() => {
    const { prototype } = HTMLMediaElement;
    const play = prototype.play;
    prototype.play = () => Promise.reject(new DOMException("", "NotAllowedError"));
    addEventListener("pointerdown", () => Object.assign(prototype, { play }), true);
  });
  const ana = await new Peer(t, "Ana").start("call", "--audio=synthetic");
  await joinWith(phone, ana, "silent until you tap");
  await sleep(3000);
  assert.equal(ana.ask("status").calls[0].heard_by, 0);
  await phone.click("#me");
  await eventually("it counts", () => ana.ask("status").calls[0].heard_by === 1);
});

test("a handset's shift can be ended after a power cut has left its sockets open", async (t) => {
  const [, , office] = enrol(t, "Hal,H-1,MED-1", "Ben,B-2,MED-1");
  const { lan, laptop, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const phone = await lan.browse(page);
  await button(phone, "Take a card").waitFor();
  await phone.setInputFiles("#card .file", join(office.home, "cards/H-1.card"));
  await sees(phone, "MED-1");
  await button(phone, "This device").waitFor();
  // A host with no power does not go on trying to close its connections.
  writeFileSync("/proc/sys/net/ipv4/tcp_orphan_retries", "1");
  lan.run(`nft 'table inet cut { chain in { type filter hook input priority 0; iifname eth0 drop; };
    chain out { type filter hook output priority 0; oifname eth0 drop; }; }'`);
  await laptop.stop("SIGKILL");
  await sees(phone, "Muster is");
  await sleep(3000);
  lan.lose(0);
  await untilSettingsSay(phone, "state", () => laptop.up());
  await sees(phone, "MED-1");
  await button(phone, "This device").tap();
  await button(phone, "End shift").tap();
  await confirm(phone, "End shift");
  await button(phone, "Take a card").waitFor();
});

test("a handset whose phone has gone is missing on the roll, and is not removed unasked with its alert", async (t) => {
  const { lan, laptop, desk } = await laptopOnLan(t);
  const ana = new Peer(t, "Ana");
  ana.listen = laptop.listen;
  await ana.start("call");
  const { certificate, page } = await addHandset(desk, "Hal");
  await lan.install(certificate);
  const phone = await lan.browse(page);
  await desk.getByRole("dialog").waitFor({ state: "hidden" });
  await joinWith(phone, ana);
  await button(phone, /^Alert$/).tap();
  await confirm(phone, "Raise the alert");
  await sees(phone, "Delivered to 1 of 1");
  ana.ask("roll-call");
  const isInTouch = () => ana.ask("status").calls[0].roll_calls[0].unanswered[0].in_touch;
  await eventually("he is in touch", isInTouch);
  await phone.close();
  await eventually("he is missing", () => !isInTouch());

  await button(desk, "This device").tap();
  await button(desk, "Remove Hal").tap();
  await confirm(desk, "Remove");
  await sees(desk, "its person may need help");
  assert.equal(ana.ask("status").calls[0].members.length, 2);
  await confirm(desk, "Delete it and go on");
  await eventually("he has left", () => ana.ask("status").calls[0].members.length === 1);
});

test("the laptop names a handset by whose it is now, and its phone is told of each end", async (t) => {
  const [, , office] = enrol(t, "Ivy,I-1,MED-1", "Ben,B-2,MED-1");
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const phone = await lan.browse(page);
  await desk.locator("#pairing").waitFor({ state: "hidden" });
  await button(phone, "Take a card").waitFor();
  await phone.setInputFiles("#card .file", join(office.home, "cards/I-1.card"));
  await button(desk, "This device").press("Enter");
  await button(desk, "Remove Ivy").waitFor();
  await sees(phone, "MED-1");
  await button(phone, "This device").tap();
  await button(phone, "End shift").tap();
  await confirm(phone, "End shift");
  await sees(phone, "Unnamed");

  await button(desk, "Pair again: Unnamed").press("Enter");
  await confirm(desk, "Cut it off and pair");
  await sees(phone, "This browser is no longer paired");
  await desk.locator("#pairing[open]").waitFor();
  await phone.goto(await desk.innerText("#pairing .page .address"));
  await sees(phone, "Standing by");
  await desk.locator("#pairing").waitFor({ state: "hidden" });
  await button(desk, "This device").press("Enter");
  await button(desk, "Remove Unnamed").press("Enter");
  await confirm(desk, "Remove");
  await sees(phone, "The laptop has removed this handset");
});

test("removing a handset ends its roll call", async (t) => {
  const { lan, laptop, desk } = await laptopOnLan(t);
  const ana = new Peer(t, "Ana");
  ana.listen = laptop.listen;
  await ana.start("call");
  const { certificate, page } = await addHandset(desk, "Hal");
  await lan.install(certificate);
  const phone = await lan.browse(page);
  await desk.getByRole("dialog").waitFor({ state: "hidden" });
  await joinWith(phone, ana);
  const home = readdirSync(join(laptop.home, "handsets")).find((it) => it !== "root") ?? "";
  execFileSync(MUSTER, ["roll-call", `--home=${join(laptop.home, "handsets", home)}`]);
  const stands = () => ana.ask("status").calls[0].roll_calls.length > 0;
  await eventually("the roll call", stands);
  await button(desk, "This device").tap();
  await button(desk, "Remove Hal").tap();
  await confirm(desk, "Remove");
  await eventually("its end", () => !stands());
});

test("a handset tells that it is taking up its sound only if that is slow", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const phone = await lan.browse(page);
  await joinWith(phone, await new Peer(t, "Ana").start("call"));
  await setLocked(phone, true);
  const isToldAtOnce = await phone.locator("#trouble").evaluate((trouble) => {
    navigator.mediaDevices.getUserMedia = () => new Promise(() => {});
    Object.defineProperty(document, "hidden", { value: false });
    document.dispatchEvent(new Event("visibilitychange"));
    return trouble.checkVisibility();
  });
  assert.equal(isToldAtOnce, false);
  await sees(phone, "Allow the microphone");
});

test("an older window that loses its line does not take the handset back", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  await lan.install(certificate);
  const older = await lan.browse(page);
  const ana = await new Peer(t, "Ana").start("call");
  await joinWith(older, ana);
  await older.evaluate(stickTheSocket);
  await hold(older);
  await older.mouse.up();
  const newer = await older.context().newPage();
  await newer.goto(older.url());
  await sees(newer, "2 in the call.");
  await older.evaluate("giveUp()");
  await sleep(3000);
  await button(newer, /^Alert$/).tap();
  await confirm(newer, "Raise the alert");
  await sees(newer, "Delivered to 1 of 1");
  await sees(older, "open in a newer window");
});

test("words that a phone loses out of range are told to their speaker, and to the phone", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const phone = await lan.browse(page);
  await sees(phone, "Hal");
  const ana = await new Peer(t, "Ana").start("call");
  const anas = await ana.page();
  await joinWith(phone, ana);
  await eventually("Hal listens", () => ana.ask("status").calls[0].listeners.length);
  for (const speaker of [anas, phone]) {
    await hold(speaker);
    await sees(speaker, "Heard by 1 of 1");
    lan.lose(99);
    await sleep(1500);
    lan.lose(0);
    await sleep(1500);
    await speaker.mouse.up();
    await sees(speaker, "Only part of that was heard");
    await sees(speaker, "may have missed what you said");
  }
  await sees(phone, "You missed talk");
  await button(phone, "OK").press("Enter");
  await phone.getByText("You missed talk").waitFor({ state: "detached" });
  await setLocked(phone, true);
  await eventually("Hal is deaf", () => !ana.ask("status").calls[0].listeners.length);
  await hold(anas);
  await sees(anas, "Nobody hears you");
  await anas.mouse.up();
  await sleep(2500);
  await setLocked(phone, false);
  await sees(phone, "You missed talk");
});

test("an order that a phone loses in an outage of under a second is told, too", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const phone = await lan.browse(page);
  await sees(phone, "Hal");
  const ana = await new Peer(t, "Ana").start("call");
  const anas = await ana.page();
  await joinWith(phone, ana);
  await eventually("Hal listens", () => ana.ask("status").calls[0].listeners.length);
  await hold(anas);
  await sees(anas, "Heard by 1 of 1");
  await sleep(1000);
  lan.lose(99);
  await sleep(480);
  lan.lose(0);
  await sleep(1500);
  await anas.mouse.up();
  await sees(anas, "may have missed what you said");
  await sees(phone, "You missed talk");
});

test("a newer window raises the alert that an older one could not", async (t) => {
  const { lan, desk } = await laptopOnLan(t);
  const { certificate, page } = await addHandset(desk, "Hal");
  lan.install(certificate);
  const older = await lan.browse(page);
  const ana = await new Peer(t, "Ana").start("call");
  await joinWith(older, ana);
  await older.evaluate(() => {
    WebSocket.prototype.send = RTCDataChannel.prototype.send = () => {};
  });
  await button(older, /^Alert$/).tap();
  await confirm(older, "Raise the alert");
  await older.locator("#unraised").waitFor();
  const newer = await older.context().newPage();
  await newer.goto(older.url());
  await sees(newer, "Delivered to 1 of 1");
  await older.locator("#unraised").waitFor({ state: "hidden" });
});
