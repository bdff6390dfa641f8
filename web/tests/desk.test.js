// A person who is up: their channels, and ringing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, confirm, enrol, eventually, hold, isUsable, Peer, sees, shoot } from "./rig.js";
import { listen } from "./speech.js";

/** @import { Page } from "playwright-core" */

/** @param {Page} page @param {string} name */
async function ring(page, name) {
  await button(page, /^Ring/).press("Enter");
  await page.keyboard.type(name);
  await page.keyboard.press("Enter");
}

/** @param {Page} page @param {string} verb */
const respond = (page, verb) => button(page, verb).tap();

test("a ring is heard, answered, talked on and hung up, or else declined or missed", async (t) => {
  const [ana, ben] = enrol(t, "<b>Ana Silva,MED-1,", "Ben Okafor,LOG-2,");
  await ben.up(await ana.up());
  const [anas, bens] = await Promise.all([ana.page(), ben.page()]);
  await sees(bens, "Standing by");

  await ring(anas, "ben ókafor");
  await sees(anas, "Ringing Ben Okafor (LOG-2)");
  await bens.getByRole("alertdialog", { name: "<b>Ana Silva (MED-1) is ringing" }).waitFor();
  assert.match(await bens.title(), /is ringing/);
  await eventually("the ring is heard", async () => Math.max(...(await listen(bens))) > 0.1);
  await Promise.all([shoot(anas, "ringing-out"), shoot(bens, "ringing-in")]);
  await isUsable(bens);
  await bens.keyboard.press("Space");
  await bens.keyboard.press("Enter");
  assert.equal(ben.ask("status").ring.state, "ringing");

  await respond(bens, "Answer");
  for (const page of [anas, bens]) {
    await sees(page, "Open microphone");
    await sees(page, "Heard by 1 of 1");
  }
  // Holding the big button talks, whatever was before.
  await button(bens, /^Open microphone/).hover();
  await bens.mouse.down();
  await sees(bens, "Talking");
  await sees(anas, /Speaking: .*Ben Okafor/);
  await bens.mouse.up();
  await sees(bens, "Hold to talk");
  await shoot(bens, "rung-call");
  await isUsable(bens);
  await button(anas, "Hang up").tap();
  await confirm(anas, "Hang up");
  await sees(bens, "The other person hung up.");
  await sees(bens, "Standing by");

  await ring(anas, "Ben Okafor (LOG-2)");
  await respond(bens, "Decline");
  await sees(anas, "Ben Okafor (LOG-2) declined.");

  await ring(anas, "log-2");
  await respond(anas, "Cancel");
  await button(bens, "Ring 1 missed").tap();
  await shoot(bens, "missed");
  await isUsable(bens);
  await button(bens, "Ring back MED-1").tap();
  await respond(anas, "Answer");
  await sees(bens, "2 in the call.");
  await button(bens, "Ring One person").waitFor();
  assert.equal(await bens.locator("body b").count(), 0);
});

test("a member who comes back after the others have regrouped is offered their call", async (t) => {
  const [ana, ben] = enrol(t, "Ana Silva,A-1,MED-1", "Ben Okafor,B-2,MED-1");
  await ben.up(await ana.up());
  for (const peer of [ana, ben]) {
    await eventually("a call of two", () => peer.ask("status").calls[0]?.members.length === 2);
  }
  ana.child?.kill("SIGKILL");
  await eventually("it is frozen", () => ben.ask("status").calls[0].phase === "cut_off");
  ben.ask("regroup");

  const anas = await (await ana.up(ben)).page();
  await sees(anas, "Others have gone on in a new call.");
  await button(anas, "Regroup").tap();
  await confirm(anas, "Regroup");
  await button(anas, "MED-1 2 on the air").waitFor();
});

test("channels are opened, joined muted, talked on, left and joined again", async (t) => {
  const channels = "MED-1 LOG-1 SEARCH-AND-RESCUE-NORTH-VALLEY-2";
  const [ana, ben] = enrol(t, `Ana Silva,A-1,${channels}`, `Ben Okafor,B-2,${channels}`);
  const anas = await (await ana.up()).page();
  await button(anas, "MED-1 No call yet").waitFor();
  await shoot(anas, "standby");
  await isUsable(anas);

  await button(anas, "MED-1 No call yet").tap();
  await shoot(anas, "open");
  await isUsable(anas);
  await confirm(anas, "Open");
  // Two who stand by on a channel would open it by themselves.
  for (const channel of channels.split(" ").slice(1)) ana.ask("leave", channel);
  const bens = await (await ben.up(ana)).page();
  await button(bens, "MED-1 2 on the air").waitFor();
  await sees(bens, "Muted");

  // A channel that comes alive takes neither the button nor the sentence.
  await hold(bens);
  await sees(bens, "Heard by 1 of 1");
  ana.ask("join", "LOG-1", "--open");
  await button(bens, "LOG-1 2 on the air").waitFor();
  await sees(bens, "Talking on MED-1");
  await button(anas, "MED-1 Ben Okafor (B-2) is speaking").waitFor();
  await bens.mouse.up();
  await shoot(anas, "channels");
  await isUsable(anas);

  await button(bens, /^LOG-1/).tap();
  await sees(bens, "Hold to talk on LOG-1");
  await button(bens, "Leave").tap();
  await confirm(bens, "Leave");
  await button(anas, "LOG-1 Alone in the call").waitFor();
  await button(bens, "LOG-1 Not joined").tap();
  await button(anas, "LOG-1 2 on the air").waitFor();

  // A question about a channel that has no call is void once it has one.
  await button(bens, /^SEARCH/).tap();
  await sees(bens, "has no call yet");
  ana.ask("join", "SEARCH-AND-RESCUE-NORTH-VALLEY-2", "--open");
  await bens.getByRole("dialog").waitFor({ state: "hidden" });
  await button(anas, /^LOG-1/).tap();
  await sees(anas, "Hold to talk on LOG-1");

  // An open microphone moves to a rung call, and afterwards is back on its channel, muted.
  await button(anas, "Keep microphone open").tap();
  await sees(anas, "Open microphone on LOG-1");
  await button(anas, "Ben Okafor (B-2) verified").tap();
  await shoot(anas, "person");
  const choices = anas.getByRole("dialog").getByRole("button");
  assert.deepEqual(await choices.allTextContents(), ["Back", "Ring"]);
  await confirm(anas, "Ring");
  await respond(bens, "Answer");
  await sees(anas, "Open microphone to Ben Okafor");
  await shoot(anas, "rung-among-channels");
  ben.ask("leave");
  await sees(anas, "Hold to talk on LOG-1");
});

test("a page that stands by is not told of the sound card that it would stand in for", async (t) => {
  const ana = await new Peer(t, "Ana").up();
  ana.ask("call");
  await eventually("both devices have failed", () => ana.ask("status").sound.length === 2);
  ana.ask("leave");
  const page = await ana.page();
  await sees(page, "Standing by");
  // By then nothing needs sound, and the page has let go of its own.
  await sleep(5000);
  assert.doesNotMatch(await page.innerText("body"), /Cannot use the/);
});

test("nor is it told so while it takes up the sound for a call", async (t) => {
  const [ana] = enrol(t, "Ana,A-1,", "Ben,B-2,");
  const page = await (await ana.up()).page();
  const told = await page.locator("#notices").evaluateHandle((notices) => {
    const all = /** @type {string[]} */ ([]);
    const watch = new MutationObserver(() => all.push(notices.textContent));
    watch.observe(notices, { childList: true });
    return all;
  });
  await button(page, "Start a call").tap();
  await sees(page, "Alone in the call");
  await sees(page, "Hold to talk");
  assert.deepEqual(await told.jsonValue(), []);
});

test("a page does not ask for a microphone that it is allowed", async (t) => {
  const [ana] = enrol(t, "Ana,A-1,", "Ben,B-2,");
  const page = await (await ana.up()).page();
  const told = await page.locator("#trouble p").evaluateHandle((trouble) => {
    const all = /** @type {string[]} */ ([]);
    const watch = new MutationObserver(() => all.push(trouble.textContent));
    watch.observe(trouble, { childList: true });
    return all;
  });
  await button(page, "Start a call").tap();
  await sees(page, "Alone in the call");
  await sees(page, "Hold to talk");
  assert.doesNotMatch(String(await told.jsonValue()), /Allow the microphone/);
});

test("a page asks for the microphone while the browser does", async (t) => {
  const page = await (await new Peer(t, "Ana").start("call")).page();
  await sees(page, "Hold to talk");
  await page.addInitScript(() => {
    Object.defineProperty(PermissionStatus.prototype, "state", { value: "prompt" });
    navigator.mediaDevices.getUserMedia = () => new Promise(() => {});
  });
  await page.reload();
  await sees(page, "Allow the microphone");
});
