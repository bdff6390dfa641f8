// Real peers on loopback, and their pages in Chromium with a file as the microphone.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { heedRefusals } from "./aiming.js";
import { resize } from "./sight.js";
import { recordGiven, recordOutput, synthesize } from "./speech.js";

/** @import { TestContext } from "node:test" */
/** @import { Locator, Page } from "playwright-core" */

/** Only a test that has already failed waits this long. Shorten it to see one fail. */
const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 60_000);
export const TABLET = { width: 1180, height: 820 };
export const LAPTOP = { width: 1366, height: 657 };
export const PHONE = { width: 390, height: 844 };
export const MUSTER =
  process.env.MUSTER ?? fileURLToPath(new URL("../../target/debug/muster", import.meta.url));
/** No peer or browser may reach this machine's sound card. */
export const ENV = {
  ...process.env,
  ALSA_CONFIG_PATH: "/dev/null",
  PULSE_SERVER: "unix:/dev/null",
};

const QUIET = [
  "--disable-gpu",
  "--disable-quic",
  "--no-first-run",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
];

export const folder = mkdtempSync(join(tmpdir(), "muster-"));
after(() => rmSync(folder, { recursive: true, force: true, maxRetries: 5 }));
export const SPEECH = join(folder, "speech.wav");
synthesize(SPEECH);

/** @template T @param {string} what @param {() => T | Promise<T>} look */
export async function eventually(what, look) {
  const deadline = Date.now() + PATIENCE_MS;
  while (Date.now() < deadline) {
    const found = await look();
    if (found) return found;
    await sleep(100);
  }
  throw new Error(`never happened: ${what}`);
}

/** A device and its home. */
export class Peer {
  home = mkdtempSync(join(folder, "home-"));
  listen = "127.0.0.1:0";
  /** The command that `start` runs Muster under. @type {string[]} */
  wrapper = [];

  /** @param {TestContext} test @param {string} name */
  constructor(test, name) {
    this.test = test;
    this.name = name;
  }

  /** @param {string[]} args */
  options(...args) {
    return [...args, `--name=${this.name}`, `--listen=${this.listen}`, `--home=${this.home}`];
  }

  /** Runs `up` with the address of `other`, who is given ours. @param {Peer} [other] */
  async up(other) {
    await this.start("up");
    other?.ask("via", this.ask("status").listen);
    if (other) this.ask("via", other.ask("status").listen);
    return this;
  }

  /** Runs `call`, `join` or `up`, and waits until the peer is up. @param {string[]} args */
  async start(...args) {
    const [program = "", ...words] = [...this.wrapper, MUSTER, ...this.options(...args, "--json")];
    const child = spawn(program, words, { env: ENV });
    this.child = child;
    this.test.after(() => child.kill("SIGKILL"));
    await once(child.stdout, "data");
    child.stdout.resume();
    if (args[0] === "call") await this.seated();
    return this;
  }

  /** Waits for its seat, and until its disk has the view: some commands are refused before that. */
  seated() {
    return eventually(`${this.name} is seated`, () => {
      const [call] = this.ask("status").calls;
      return call?.phase === "live" && call.number;
    });
  }

  /** @param {NodeJS.Signals} signal */
  async stop(signal) {
    assert(this.child);
    this.child.kill(signal);
    await once(this.child, "exit");
  }

  /** The last event of a command. @param {string[]} args */
  ask(...args) {
    const printed = execFileSync(MUSTER, [...args, "--json", `--home=${this.home}`]);
    return JSON.parse(String(printed).trim().split("\n").at(-1) ?? "");
  }

  /** Has a new device join, and waits for its seat. @param {string} name @param {string[]} args */
  async admit(name, ...args) {
    const peer = await this.invite(name, ...args);
    await peer.seated();
    return peer;
  }

  /** @param {string} name @param {string[]} args */
  invite(name, ...args) {
    return new Peer(this.test, name).start("join", this.ask("invite").ticket, ...args);
  }

  /** @param {Parameters<typeof browse>[2]} [options] */
  page(options) {
    return browse(this.test, this.ask("page").address, options);
  }
}

/**
 * Two devices of one organisation, each with one row of a roster as its card, and its office.
 * @param {TestContext} test @param {string} first @param {string} second
 * @returns {[Peer, Peer, Peer]}
 */
export function enrol(test, first, second) {
  return /** @type {[Peer, Peer, Peer]} */ (enrolAll(test, [first, second]));
}

/** The same for any number. @param {TestContext} test @param {string[]} rows */
export function enrolAll(test, rows, header = "name,callsign,channels") {
  const office = new Peer(test, "Office");
  const [roster, cards] = [join(office.home, "roster.csv"), join(office.home, "cards")];
  writeFileSync(roster, `${header}\n${rows.join("\n")}\n`);
  office.ask("org", "create", "Relief");
  office.ask("org", "enrol", `--roster=${roster}`, `--out=${cards}`);
  const device = (/** @type {string} */ row) => {
    const [name = "", callsign] = row.split(",");
    const peer = new Peer(test, name);
    peer.ask("init", join(cards, `${callsign}.card`));
    return peer;
  };
  return [...rows.map(device), office];
}

/** @type {WeakMap<Page, (word: string) => void>} */
const awaited = new WeakMap();

/**
 * Does `act`, and waits for a word with `key` on the settings' socket, which the page does not show.
 * @param {Page} page @param {string} key @param {() => Promise<unknown>} act
 */
export async function untilSettingsSay(page, key, act) {
  let hasCome = false;
  awaited.set(page, (word) => (hasCome ||= word.includes(`"${key}":`)));
  await act();
  await eventually(`the settings say ${key}`, () => hasCome);
}

/**
 * Opens `address` in a browser of its own. An error in the page's code fails the test.
 * @param {TestContext} test @param {string} address
 * @param {{microphone?: "file" | "refused" | "missing", args?: string[], program?: string}} [options]
 */
export async function browse(test, address, { microphone = "file", args = [], program } = {}) {
  const folders = (process.env.PATH ?? "").split(delimiter);
  const found = folders.map((folder) => join(folder, "chromium")).find(existsSync);
  const device = [
    "--use-fake-device-for-media-stream",
    `--use-file-for-fake-audio-capture=${SPEECH}`,
  ];
  const flags = {
    file: [...device, "--use-fake-ui-for-media-stream"],
    refused: [...device, "--deny-permission-prompts"],
    missing: ["--use-fake-ui-for-media-stream"],
  };
  const browser = await chromium.launch({
    executablePath: program ?? process.env.CHROMIUM ?? found,
    env: ENV,
    args: [...QUIET, ...flags[microphone], ...args],
  });
  const context = await browser.newContext({ viewport: TABLET, hasTouch: true });
  context.setDefaultTimeout(PATIENCE_MS);
  await context.addInitScript(recordOutput);
  await heedRefusals(context);
  const page = await context.newPage();
  recordGiven(page);
  page.on("websocket", (socket) => {
    if (!socket.url().endsWith("/settings")) return;
    socket.on("framereceived", ({ payload }) => awaited.get(page)?.(String(payload)));
  });
  /** @type {Error[]} */
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  test.after(async () => {
    await browser.close();
    // A hook that throws skips the later ones, and a peer that is left would hold the file open.
    if (errors[0]) test.after(() => Promise.reject(errors[0]));
  });
  await page.goto(address);
  return page;
}

/** Waits until `text` can be seen. @param {Page} page @param {string | RegExp} text */
export async function sees(page, text) {
  const shown = page.locator("body > :not(#announcer)").getByText(text).filter({ visible: true });
  await shown
    .first()
    .waitFor()
    .catch(async () => {
      throw new Error(`no ${text} in:\n${await page.innerText("body")}`);
    });
}

/** @param {Page} page @param {string | RegExp} name */
export const button = (page, name) => page.getByRole("button", { name });

/** @param {Page} page @param {string} verb */
export const confirm = (page, verb) =>
  page.getByRole("dialog").getByRole("button", { name: verb }).click();

/** @param {Page} page @param {"Yes" | "No"} answer */
export const vote = (page, answer) => page.getByRole("button", { name: answer, exact: true }).tap();

/** The middle of a button, once a tap there would count. @param {Locator} target */
export async function aim(target) {
  await target.click({ trial: true });
  const box = await target.boundingBox();
  assert(box);
  return { x: box.x + box.width / 2, y: box.y + box.height / 2 };
}

/**
 * Taps that landed at these times, however long a busy machine takes to deliver them.
 * @param {Page} page @param {{x: number, y: number}} point @param {number[]} times
 */
export async function tapAt(page, point, ...times) {
  const screen = await page.context().newCDPSession(page);
  for (const timestamp of times.map((time) => time / 1000)) {
    const [down, up] = [
      { touchPoints: [point], timestamp },
      { touchPoints: [], timestamp },
    ];
    await Promise.all([
      screen.send("Input.dispatchTouchEvent", { type: "touchStart", ...down }),
      screen.send("Input.dispatchTouchEvent", { type: "touchEnd", ...up }),
    ]);
  }
}

/** Taps Urgent twice. @param {Page} page */
export async function pressUrgent(page) {
  await tapAt(page, await aim(button(page, /^Urgent$/)), Date.now() - 400, Date.now());
  await sees(page, "End urgent");
}

/** Puts a finger on the talk button, and leaves it there. @param {Page} page */
export async function hold(page) {
  await button(page, /Hold to talk/).hover();
  await page.mouse.down();
}

/** Saves the page at three sizes, if `$SHOTS` names a folder. @param {Page} page @param {string} name */
export async function shoot(page, name) {
  if (!process.env.SHOTS) return;
  mkdirSync(process.env.SHOTS, { recursive: true });
  for (const [size, viewport] of Object.entries({ phone: PHONE, laptop: LAPTOP, tablet: TABLET })) {
    await resize(page, viewport);
    await page.screenshot({ path: join(process.env.SHOTS, `${name}-${size}.png`) });
  }
}

/** Checks WCAG's rules with enhanced contrast, the targets' size, and that nothing sticks out. @param {Page} page */
export async function isUsable(page) {
  await page.evaluate(axe.source);
  for (const viewport of [PHONE, TABLET]) {
    await resize(page, viewport);
    const faults = await page.evaluate(async () => {
      const rules = { "color-contrast-enhanced": { enabled: true } };
      /** @type {import("axe-core").AxeResults} */
      const { violations } = await Reflect.get(window, "axe").run({ rules });
      const misfits = [...document.querySelectorAll("button, main, dialog")].filter((element) => {
        const { width, height, right } = element.getBoundingClientRect();
        const sticksOut = right > innerWidth || element.scrollWidth > element.clientWidth;
        return width > 0 && (Math.min(width, height) < 64 || sticksOut);
      });
      const broken = violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html}`);
      return [...broken, ...misfits.map((element) => element.outerHTML)];
    });
    assert.deepEqual(faults, []);
  }
}
