// Who hears whom, through real browsers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import {
  button,
  confirm,
  eventually,
  hold,
  Peer,
  pressUrgent,
  SPEECH,
  sees,
  shoot,
  vote,
} from "./rig.js";
import { likeness, listen } from "./speech.js";

/** @import { Page } from "playwright-core" */

/** A busy machine breaks up some seconds, so any whole stretch will do. @param {Page} page */
async function hearsSpeech(page) {
  await eventually("the sentence is heard", async () => {
    const { forwards, backwards } = likeness(await listen(page), SPEECH);
    return forwards > 0.9 && forwards > backwards + 0.1;
  });
}

/** Waits for tones and last words to end. Then it must stay silent. @param {Page} page */
async function hearsSilence(page) {
  const silent = async () => (await listen(page)).every((sample) => Math.abs(sample) < 0.001);
  await eventually("silence", silent);
  assert(await silent());
}

test("speech goes in at one page and out at the others, until one is expelled", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--call=North bridge");
  const anas = await ana.page();
  await sees(anas, "Alone in the call");
  const bens = await (await ana.admit("Ben")).page();
  await sees(bens, "Hold to talk");
  // Both microphones are playing the sentence, and both are muted.
  await Promise.all([hearsSilence(anas), hearsSilence(bens)]);

  await hold(bens);
  await Promise.all([
    hearsSpeech(anas),
    sees(anas, "Speaking: Ben"),
    sees(bens, "Heard by 1 of 1"),
  ]);
  await bens.mouse.up();
  await hearsSilence(anas);

  await button(anas, "Keep microphone open").tap();
  const eve = await ana.admit("Eve");
  assert(eve.child);
  const exit = once(eve.child, "exit");
  const eves = await eve.page();
  await Promise.all([hearsSpeech(eves), hearsSpeech(bens), sees(anas, "Heard by 2 of 2")]);

  await button(anas, "Eve").tap();
  await shoot(anas, "expel");
  await confirm(anas, "Expel");
  await sees(eves, "The others are voting on expelling you");
  await vote(bens, "Yes");
  await sees(eves, "This device has been expelled from the call.");
  await shoot(eves, "expelled");
  await hearsSilence(eves);
  await Promise.all([hearsSpeech(bens), sees(anas, "Heard by 1 of 1")]);
  assert.equal((await exit)[0], 15);
});

test("a dispatcher hears two calls and talks on one", async (t) => {
  const ana = await new Peer(t, "Ana").start("call", "--call=North");
  const ben = await new Peer(t, "Ben").start("call", "--call=South");
  const dispatcher = await ana.admit("Dispatch");
  dispatcher.ask("join", "--add", ben.ask("invite").ticket);
  const [anas, bens, desk] = await Promise.all([ana.page(), ben.page(), dispatcher.page()]);
  await button(desk, "Keep microphone open").tap();
  await sees(desk, "Open microphone on North");
  await Promise.all([hearsSpeech(anas), hearsSilence(bens)]);

  await desk.getByRole("button", { name: "Talk here", exact: true }).tap();
  await sees(desk, "Hold to talk on South");
  await hold(desk);
  await Promise.all([hearsSpeech(bens), hearsSilence(anas)]);
  await desk.mouse.up();
  await hold(anas);
  await hearsSpeech(desk);
  await shoot(desk, "several");
});

test("the button lets go on blur, and a closed page leaves nothing live", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  await ana.admit("Ben", "--audio=synthetic");
  const page = await ana.page();
  const sending = () => ana.ask("status").calls[0].heard_by !== null;
  await sees(page, "Hold to talk");
  await page.keyboard.down("Space");
  await sees(page, "Heard by 1 of 1");
  await page.evaluate(() => dispatchEvent(new Event("blur")));
  await page.keyboard.down("Space");
  await sees(page, "Muted");
  await eventually("frames stop", () => !sending());
  await page.keyboard.up("Space");

  // A screen reader's click.
  await button(page, /Hold to talk/).dispatchEvent("click", { detail: 0 });
  await sees(page, "Talking");
  await button(page, /Talking/).dispatchEvent("click", { detail: 0 });
  await sees(page, "Hold to talk");

  await button(page, "Keep microphone open").tap();
  await eventually("frames go out", sending);
  await page.reload();
  await sees(page, "Hold to talk");
  await eventually("frames stop", () => !sending());
});

test("a button that stays down lets go by itself, and says so", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  await ana.admit("Ben", "--audio=synthetic");
  const page = await ana.page();
  await hold(page);
  await sees(page, "Heard by 1 of 1");
  await button(page, "Let go, then hold to talk").waitFor({ timeout: 90_000 });
  await eventually("frames stop", () => ana.ask("status").calls[0].heard_by === null);
  await page.mouse.up();
  await hold(page);
  await sees(page, "Talking");
});

test("a newer window takes the sound, and the older one can take it back", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const older = await ana.page();
  await sees(older, "Hold to talk");
  const place = await button(older, "Invite").boundingBox();
  const newer = await ana.page();
  await sees(older, "Another window has the sound.");
  assert.deepEqual(await button(older, "Invite").boundingBox(), place, "a notice moved a button");
  await button(older, "Turn on sound here").tap();
  await sees(newer, "Another window has the sound.");
});

test("a browser that takes a microphone only at its own rate talks and listens", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [anas, bens] = [await ana.page(), await (await ana.admit("Ben")).page()];
  await anas.addInitScript(() => {
    window.AudioContext = class extends AudioContext {
      /** @param {AudioContextOptions} [options] */
      constructor(options) {
        if (options?.sampleRate) throw new DOMException("another rate", "NotSupportedError");
        super({ ...options, sampleRate: 22050 });
      }
    };
  });
  await anas.reload();
  await Promise.all([hold(anas), hold(bens)]);
  await Promise.all([hearsSpeech(anas), hearsSpeech(bens)]);
});

for (const [microphone, words] of /** @type {const} */ ([
  ["refused", "The microphone was refused."],
  ["missing", "No microphone was found."],
])) {
  test(`with the microphone ${microphone}, the page says so and still plays`, async (t) => {
    const ana = await new Peer(t, "Ana").start("call");
    const [anas, bens] = [await ana.page(), await (await ana.admit("Ben")).page({ microphone })];
    await sees(bens, words);
    await bens.getByRole("heading", { name: "Muster" }).tap();
    await hold(anas);
    await hearsSpeech(bens);
    assert(await button(bens, /No microphone/).isDisabled());
    await sees(bens, "Listening only");
    await shoot(bens, microphone);
    await pressUrgent(bens);
    await sees(anas, "URGENT: Ben");
    await button(bens, /^End urgent$/).tap();
    await sees(bens, "Keep microphone open");
  });
}
