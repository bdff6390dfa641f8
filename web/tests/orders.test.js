// Orders, on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  aim,
  button,
  confirm,
  enrolAll,
  eventually,
  isUsable,
  Peer,
  sees,
  shoot,
  tapAt,
} from "./rig.js";
import { forget, hearsTone } from "./tones.js";

const ROSTER = ["Ana,A-1,CMD,orders", "Ben,B-2,CMD;MED,", "Cy,C-3,MED,", "Di,D-4,SAR,"];

test("an order fills the page until it is acknowledged, and its sender sees each team", async (t) => {
  const [ana, ben, cy] = enrolAll(t, ROSTER, "name,callsign,channels,rights");
  assert(ana && ben && cy);
  await cy.up(await ben.up(await ana.up()));
  const [sender, reader] = await Promise.all([ana.page(), cy.page()]);
  await sees(reader, "2 in the call.");
  cy.ask("listen", "MED", "--mute");
  assert.equal(await button(reader, "Orders").count(), 0);

  const words = "<b>Evacuate</b> by the north bridge";
  await button(sender, "Orders").tap();
  await sender.getByLabel("The order").fill(words);
  await sender.getByLabel("Channels, with").fill("MDE");
  await confirm(sender, "Send");
  await confirm(sender, "Send the order");
  await sees(sender, "knows no channel MDE");
  await sender.getByLabel("Channels, with").fill("");
  await button(sender, "Record a voice").tap();
  await sees(sender, "Stop recording");
  // A recording that is stopped at once may hold no sound, and is then refused.
  await sleep(1500);
  await button(sender, "Stop recording").tap();
  await sees(sender, "Drop the voice");
  await confirm(sender, "Send");
  await sees(sender, "Send this order and its voice to everybody?");
  await confirm(sender, "Send the order");

  await reader.getByRole("alertdialog").getByText(words).waitFor();
  await sees(reader, "ORDER from Ana (A-1) to everybody");
  assert.equal(await button(reader, "Texts").count(), 0);
  assert.equal(cy.ask("order").orders[0].has_voice, true);
  await forget(reader);
  await hearsTone(reader, "urgent");
  await sees(sender, "Nothing heard from 1 of 3 teams. 1 of the 3 known have acknowledged it.");
  await sees(sender, "0 of 2 have acknowledged. Not acknowledged: Ben, Cy.");
  await Promise.all([shoot(reader, "order-reader"), shoot(sender, "order-sender")]);
  await Promise.all([isUsable(reader), isUsable(sender)]);

  await button(reader, "Acknowledge").tap();
  await sees(sender, "1 of 2 have acknowledged. Not acknowledged: Ben.");
  await button(reader, "Texts").waitFor();
  await sees(reader, words);

  await button(sender, "Replace it").tap();
  await sender.getByLabel("The order").fill("Use the south bridge");
  await button(sender, /^Replace$/).tap();
  await confirm(sender, "Send the order");
  await reader.getByRole("alertdialog").getByText("Use the south bridge").waitFor();
  // The question, which is down by now, has quoted it.
  const first = sender.locator("body > :not(#confirm)").getByText(words);
  await eventually("the first is gone", async () => !(await first.count()));

  await button(sender, "Cancel it").tap();
  await confirm(sender, "Cancel the order");
  await sees(reader, "Cancelled by Ana (A-1)");
  await button(reader, "OK").tap();
  await reader.getByText("south bridge").filter({ visible: true }).waitFor({ state: "hidden" });
});

test("an order that a stalled peer never took is said to be so, and is not lost", async (t) => {
  const [ana] = enrolAll(t, ROSTER, "name,callsign,channels,rights");
  assert(ana);
  const page = await (await ana.up()).page();
  await button(page, "Orders").tap();
  await page.getByLabel("The order").fill("Evacuate");
  await confirm(page, "Send");
  const send = await aim(button(page, "Send the order"));
  ana.child?.kill("SIGSTOP");
  await tapAt(page, send, Date.now());
  await ana.stop("SIGKILL");
  await sees(page, "This ORDER may NOT have been sent");
  await ana.up();
  await button(page, "Open it").tap();
  assert.deepEqual(ana.ask("order").orders, []);

  await confirm(page, "Send");
  await confirm(page, "Send the order");
  await page.getByText("may NOT have been sent").waitFor({ state: "detached" });
  assert.equal(ana.ask("order").orders[0].text, "Evacuate");
});

test("an alert bears the words that were typed for it", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [ben, page] = [await ana.admit("Ben"), await ana.page()];
  await button(page, /^Alert$/).tap();
  await page.getByLabel("What is wrong").fill("Roof is down");
  await isUsable(page);
  await confirm(page, "Raise the alert");
  await sees(page, "Roof is down");
  await eventually(
    "Ben has it",
    () => ben.ask("status").calls[0].alerts[0]?.text === "Roof is down",
  );
});
