// Alerts, texts, replay, the roll call and positions, on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, confirm, enrol, eventually, hold, isUsable, Peer, sees, shoot } from "./rig.js";
import { forget, hearsTone } from "./tones.js";

/** @import { Page } from "playwright-core" */

/** The loudest sample that `page` plays in so many milliseconds. @param {Page} page @param {number} ms */
async function loudest(page, ms) {
  await forget(page);
  await sleep(ms);
  /** @type {number[]} */
  const played = await page.evaluate(() => Reflect.get(window, "played"));
  return played.reduce((peak, sample) => Math.max(peak, Math.abs(sample)), 0);
}

test("an alert sounds until it is acknowledged, stays until it is cancelled, and says where", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  await ben.up(await ana.up());
  const [sender, reader] = await Promise.all([ana.page(), ben.page()]);
  await sees(sender, "2 in the call.");
  await sender.context().grantPermissions(["geolocation", "microphone"]);
  await sender.context().setGeolocation({ latitude: 48.1173, longitude: -11.5, accuracy: 8 });
  await button(sender, "Roll call").tap();
  await sees(sender, "Your position is not sent.");
  assert.deepEqual(ben.ask("status").calls[0].positions, []);
  await button(sender, "Send my position").tap();
  await sees(sender, "Your position is sent: 48.11730, -11.50000");
  await confirm(sender, "Back");

  await button(sender, /^Alert$/).tap();
  await confirm(sender, "Raise the alert");
  await sees(reader, "ALERT from Ana (A-1)");
  await sees(reader, "At 48.11730, -11.50000");
  await sees(sender, "Nobody has acknowledged it. Delivered to 1 of 1.");
  await sleep(1000);
  await forget(reader);
  await hearsTone(reader, "urgent");
  await Promise.all([shoot(reader, "alert-reader"), shoot(sender, "alert-sender")]);
  await Promise.all([isUsable(reader), isUsable(sender)]);

  await button(reader, "Acknowledge").tap();
  await sees(sender, "Acknowledged by Ben (B-2).");
  await sleep(1000);
  assert.equal(await loudest(reader, 3500), 0);
  await sees(reader, "ALERT from Ana (A-1)");
  await button(sender, "Cancel alert").tap();
  await confirm(sender, "Cancel alert");
  await reader.getByText("ALERT from").waitFor({ state: "hidden" });
});

test("a text stays text, is counted, and a refused one is not lost; a roll call names the missing", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [ben, cy] = [await ana.admit("Ben"), await ana.admit("Cy")];
  const [writer, reader] = await Promise.all([ana.page(), ben.page()]);
  const words = "<img src=x onerror=alert(1)> 40 mg, north bridge";
  await button(writer, "Texts").tap();
  await writer.keyboard.type(words);
  await writer.keyboard.press("Enter");
  await sees(writer, "2 of 2");
  await sees(reader, words);
  await shoot(reader, "text-card");
  await button(reader, "Texts (1)").tap();
  await reader.getByText("Text from Ana").waitFor({ state: "hidden" });

  const input = writer.getByLabel("Your text");
  await input.fill("x".repeat(1001));
  await button(writer, /^Send$/).tap();
  await sees(writer, "at most 1000 characters");
  assert.equal((await input.inputValue()).length, 1001);
  await input.fill("");

  const dee = await ana.admit("Dee");
  await sees(writer, "Away when it was sent: Dee");
  await shoot(writer, "texts");
  await isUsable(writer);
  await button(writer, "Send to those who were away").tap();
  await sees(writer, "3 of 3");
  assert.equal(dee.ask("status").calls[0].texts[0].text, words);

  await cy.stop("SIGKILL");
  await confirm(writer, "Back");
  await button(writer, "Roll call").tap();
  await confirm(writer, "Call the roll");
  await button(reader, "I am here").tap();
  await sees(writer, "1 of 3 have answered");
  await sees(writer, /last contact \d+ s ago/);
  await shoot(writer, "roll-call");
  await isUsable(writer);
});

test("a transmission is played again, and said again to whoever missed it", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [ben, cy] = [await ana.admit("Ben"), await ana.admit("Cy")];
  const [speaker, listener] = await Promise.all([ana.page(), ben.page()]);
  await sees(speaker, "3 in the call.");
  await sees(listener, "Hold to talk");
  const bens = ben.ask("status").device;
  await eventually("Ben listens", () => ana.ask("status").calls[0].listeners.includes(bens));
  cy.child?.kill("SIGSTOP");
  await hold(speaker);
  await sleep(3000);
  await speaker.mouse.up();
  await sees(speaker, "Cy may have missed what you said");
  await shoot(speaker, "not-heard");

  await button(listener, "Replay").tap();
  await button(listener, /Play Ana/).tap();
  await sees(listener, "Stop");
  assert.ok((await loudest(listener, 2000)) > 0.05);
  await button(listener, /Play Ana/).waitFor();
  await shoot(listener, "replay");
  await Promise.all([isUsable(listener), isUsable(speaker)]);

  cy.child?.kill("SIGCONT");
  const returner = await cy.page();
  await sees(returner, /Ana spoke once, .* You were out of touch/);
  await shoot(returner, "missed-talk");
  await button(speaker, "Say it again").tap();
  await sees(returner, "Speaking: Ana");
  await eventually(
    "all of it",
    () => cy.ask("replay", "--list").transmissions.at(-1)?.seconds > 2.5,
  );
});
