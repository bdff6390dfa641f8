// What the page says, and what its buttons do.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import jsQR from "jsqr";
import {
  browse,
  button,
  confirm,
  ENV,
  eventually,
  folder,
  hold,
  isUsable,
  MUSTER,
  Peer,
  SPEECH,
  sees,
  shoot,
  vote,
} from "./rig.js";

test("a cut-off call says so, and regroups", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--call=North bridge");
  const ben = await ana.admit("Ben");
  const lost = [await ana.admit("Cy", "--audio=none"), await ana.admit("Di", "--audio=none")];
  const [anas, bens] = await Promise.all([ana.page(), ben.page()]);
  await sees(anas, "4 in the call.");
  for (const peer of lost) peer.child?.kill("SIGKILL");
  await sees(anas, "Cut off: 2 of 4");
  await sees(anas, "You can talk. Nobody can join or be removed.");
  await hold(anas);
  await sees(anas, "Heard by 1 of 3");
  await anas.mouse.up();
  await shoot(anas, "cut-off");
  await isUsable(anas);

  await button(anas, "Regroup").tap();
  await confirm(anas, "Regroup");
  await sees(bens, "Others have gone on in a new call.");
  await button(bens, "Regroup").tap();
  await confirm(bens, "Regroup");
  await Promise.all([sees(anas, "2 in the call."), sees(bens, "2 in the call.")]);

  await hold(anas);
  await sees(anas, "Heard by 1 of 1");
  ben.child?.kill("SIGKILL");
  await Promise.all([sees(anas, "Nobody hears you"), sees(bens, "Muster is not answering")]);
  assert.doesNotMatch(await anas.innerText("body"), /On the air|You can talk/);
  assert.doesNotMatch(await bens.innerText("body"), /On the air|talk/);
  await sees(bens, "open Muster from this device's list of applications");
  await shoot(anas, "unheard");
  await isUsable(anas);
});

test("the QR code lets a newcomer ask, the members vote, and their codes agree", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  const anas = await ana.page();
  await button(anas, "Invite").tap();
  await sees(anas, "Scan to join");
  await shoot(anas, "invite");
  await isUsable(anas);
  // From the screen, as a camera would see it, once the microphone's notices have made room.
  await sees(anas, "Hold to talk");
  const photograph = await anas.getByRole("img", { name: "QR code" }).screenshot();
  const { pixels, width, height } = await anas.evaluate(
    async (bytes) => {
      const image = await createImageBitmap(new Blob([Uint8Array.from(bytes)]));
      const { width, height } = image;
      const canvas = new OffscreenCanvas(width, height).getContext("2d");
      canvas?.drawImage(image, 0, 0);
      return { pixels: canvas?.getImageData(0, 0, width, height).data ?? [], width, height };
    },
    [...photograph],
  );
  const ticket = jsQR.default(Uint8ClampedArray.from(pixels), width, height)?.data ?? "";

  await sees(anas, ticket.toLowerCase());
  const eves = await (await new Peer(t, "Eve").start("join", ticket)).page();
  await sees(eves, "Asking to join");
  await sees(eves, "The members are voting on it.");
  await sees(anas, /Let Eve#\w{8} into Ana's call\?/);
  await shoot(anas, "vote");
  await isUsable(anas);
  await vote(anas, "No");
  await sees(eves, "The members voted not to admit this device.");

  const bens = await (await new Peer(t, "Ben").start("join", ticket)).page();
  await vote(anas, "Yes");
  for (const page of [anas, bens]) {
    await sees(page, "2 in the call.");
    await button(page, "Safety code").tap();
  }
  const code = await anas.innerText("dl");
  assert.match(code, /^List \d+\n(\d{5} ){5}\d{5}$/);
  assert.equal(await bens.innerText("dl"), code);
  await hold(anas);
  await sees(anas, "Heard by 1 of 1");
  await shoot(anas, "safety");
  await anas.mouse.up();
  await isUsable(anas);

  await bens.keyboard.press("Escape");
  await button(bens, "Hang up").press("Enter");
  await confirm(bens, "Hang up");
  await sees(bens, "Hung up");
  await button(anas, "Show the newer list").waitFor();
  assert.equal(await anas.innerText("dl"), code);
});

test("a joiner who is refused before its browser has started is still told why", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const { ticket } = ana.ask("invite");
  ana.ask("invite", "--cancel");
  const page = await browse(t, "about:blank");
  const ben = new Peer(t, "Ben");
  const child = spawn(MUSTER, ben.options("join", ticket), { env: { ...ENV, BROWSER: "true" } });
  t.after(() => child.kill("SIGKILL"));
  const [exit, lead] = [once(child, "exit"), join(ben.home, "run/page.html")];
  await eventually("the peer has stopped", () => {
    return (
      existsSync(lead) && readFileSync(lead).length && !existsSync(join(ben.home, "run/control"))
    );
  });
  await page.goto(`file://${lead}`, { waitUntil: "commit" });
  await sees(page, "The ticket has been cancelled: ask a member for a new one.");
  assert.equal((await exit)[0], 11);
});

test("a page does not go on showing a call when its peer is frozen", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const page = await ana.page();
  await button(page, "Keep microphone open").tap();
  await sees(page, "Nobody hears you");
  ana.child?.kill("SIGSTOP");
  await sees(page, "Muster is not answering");
  ana.child?.kill("SIGCONT");
  await sees(page, "Hold to talk");
});

test("names are text, whatever they hold", async (t) => {
  const names = [
    "<img src=x onerror=alert(1)>",
    "</bdi><script>alert(1)</script>",
    "W".repeat(64),
    "سلمى &amp; Åsa",
  ];
  const ana = await new Peer(t, "<h1>Ana").start("call", `--call=<i>${"M".repeat(60)}`);
  for (const name of names) await ana.admit(name, "--audio=synthetic");
  const page = await ana.page();
  await sees(page, "5 in the call.");
  assert.deepEqual(await page.locator(".name").allTextContents(), [
    names[1],
    "<h1>Ana",
    names[0],
    ...names.slice(2),
  ]);
  await shoot(page, "names");
  await isUsable(page);
  await button(page, "<img").tap();
  await sees(page, `Expel ${names[0]} from`);
  await confirm(page, "Expel");
  await sees(page, "You said yes.");
  assert.equal(await page.locator("body :is(img, script, i), h1 h1, #me h1").count(), 0);
});

test("a team's call marks its recorder and gateway, and counts who hears", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--call=North bridge");
  const team = ["Ben", "Chidi", "Dagny", "Emre", "Farah", "Goran", "Hana", "Ines", "Jun"];
  for (const name of team) await ana.admit(name, "--audio=synthetic");
  await ana.admit("Log", `--speaker=${join(folder, "log.wav")}`);
  await ana.admit("VHF 16", `--mic=${SPEECH}`, `--speaker=${join(folder, "vhf.wav")}`);
  const page = await ana.page();
  await sees(page, "12 in the call. 1 recorder. 1 gateway.");
  await button(page, "Log recorder").waitFor();
  await button(page, "VHF 16 gateway").waitFor();
  await button(page, "Keep microphone open").tap();
  await sees(page, "Heard by 11 of 11");
  await isUsable(page);
  await button(page, "Mute").last().tap();
  await hold(page);
  await sees(page, "Talking");
  await sees(page, "Heard by 11 of 11");
  await shoot(page, "team");
});

test("whoever is left out of a frozen call is told, regroups and is heard", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben");
  const lost = [await ana.admit("Cy", "--audio=none"), await ana.admit("Di", "--audio=none")];
  const anas = await ana.page();
  await sees(anas, "4 in the call.");
  for (const peer of [ben, ...lost]) peer.child?.kill("SIGKILL");
  await sees(anas, "Cut off: 1 of 4");

  const bens = await (await ben.start("join")).page();
  for (const page of [anas, bens]) await sees(page, "Somebody in reach cannot talk with you");
  await shoot(anas, "left-out");
  await isUsable(anas);

  await button(bens, "Regroup").tap();
  await confirm(bens, "Regroup");
  await sees(anas, "Others have gone on in a new call.");
  await hold(anas);
  await sees(anas, "Nobody hears you");
  await anas.mouse.up();
  await sees(bens, "Alone in the call");

  await button(anas, "Regroup").tap();
  await confirm(anas, "Regroup");
  for (const page of [anas, bens]) {
    await sees(page, "2 in the call.");
    await hold(page);
    await sees(page, "Heard by 1 of 1");
    await page.mouse.up();
  }
});

test("a newcomer's second try replaces the first, and its answer", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  /** @param {Peer} peer @returns {(boolean | null)[]} */
  const answers = (peer) =>
    peer.ask("vote").polls.map((/** @type {{mine: boolean | null}} */ poll) => poll.mine);
  const ben = await ana.invite("Ben");
  await eventually("Ana is asked", () => answers(ana).includes(null));
  ana.ask("vote", "yes");
  await eventually("Ben is seated", () => ben.ask("status").calls[0]?.phase === "live");
  const cy = await ana.invite("Cy");
  for (const voter of [ana, ben]) {
    await eventually("it is asked", () => answers(voter).includes(null));
    voter.ask("vote", "yes");
  }
  await eventually("Cy is seated", () => cy.ask("status").calls[0]?.phase === "live");
  const page = await ben.page();
  const max = await ana.invite("Max");
  await eventually("Ben is asked", () => answers(ben).includes(null));
  ben.ask("vote", "no");
  await sees(page, "You said no.");
  max.child?.kill("SIGKILL");
  await eventually("Max has gone", () => max.child?.signalCode);
  await max.start("join", ana.ask("invite").ticket);
  await eventually("Ben is asked again", () => answers(ben).includes(null));
  await vote(page, "Yes");
  await page.locator("#questions .yes:visible").waitFor({ state: "hidden" });
  assert.match(
    await page.innerText("#questions"),
    /^Let Max\S+ into [^?]+\?[^?]+You said yes\.\s*$/,
  );
  assert.deepEqual(answers(ben), [true]);
});

test("an answer counts for its own question, of two about one device", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--ask");
  /** @param {Peer} peer @returns {{motion: string, mine: boolean | null}[]} */
  const polls = (peer) => peer.ask("vote").polls;
  /** @param {string} name @param {Peer[]} voters */
  const admit = async (name, ...voters) => {
    const peer = await ana.invite(name);
    for (const voter of voters) {
      await eventually("it is asked", () => polls(voter).some((poll) => poll.mine === null));
      voter.ask("vote", "yes", name);
    }
    await eventually("it is seated", () => peer.ask("status").calls[0]?.phase === "live");
    return peer;
  };
  const ben = await admit("Ben", ana);
  await admit("Cy", ana, ben);
  const max = await admit("Max", ana, ben);
  max.ask("leave");
  await eventually("Max has gone", () => max.child?.exitCode === 0);
  await eventually("Ana knows", () => ana.ask("status").calls[0].members.length === 3);
  ana.ask("expel", "Max");
  await max.start("join", ana.ask("invite").ticket);

  const page = await ben.page();
  await sees(page, /Let Max#\w{8} into/);
  await sees(page, /Expel Max#\w{8} from/);
  const answers = () => Object.fromEntries(polls(ben).map((poll) => [poll.motion, poll.mine]));
  /** @param {RegExp} hasText @param {string} answer */
  const tap = async (hasText, answer) => {
    await page.locator("#questions > *", { hasText }).locator(answer).tap();
  };
  await tap(/Let Max/, ".yes");
  await eventually("it is counted", () => answers().admit);
  assert.deepEqual(answers(), { admit: true, expel: null });
  await tap(/Expel Max/, ".no");
  await eventually("it is counted", () => answers().expel === false);
});
