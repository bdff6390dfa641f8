// Names on a narrow screen.

import assert from "node:assert/strict";
import { test } from "node:test";
import { button, enrol, PHONE, pressUrgent, sees, shoot } from "./rig.js";
import { resize } from "./sight.js";

/** @import { Page } from "playwright-core" */

/** All the text of each shows, at both widths. @param {Page} page @param {string[]} selectors */
async function isWhole(page, ...selectors) {
  for (const viewport of [{ width: 360, height: 640 }, PHONE]) {
    await resize(page, viewport);
    for (const selector of selectors) {
      const clipped = await page.locator(selector).evaluate((element) => {
        const box = element.getBoundingClientRect();
        const texts = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
        const range = document.createRange();
        while (texts.nextNode()) {
          range.selectNode(texts.currentNode);
          for (const { top, right, bottom } of range.getClientRects()) {
            const end = Math.min(box.bottom, innerHeight);
            if (top < box.top || right > box.right || bottom > end) return range.toString();
          }
        }
        return null;
      });
      assert.equal(clipped, null, `${selector} at ${viewport.width} px`);
    }
  }
}

test("the button, the speaker and the urgent bar are whole on a phone", async (t) => {
  const [channel, name] = ["SEARCH-NORTH-VALLEY-2", "Maria Fernanda Albuquerque"];
  const channels = `MED-1 ${channel}`;
  const [maria, ben] = enrol(t, `${name},MEDIC-12,${channels}`, `Ben Okafor,B-2,${channels}`);
  await ben.up(await maria.up());
  const [marias, bens] = await Promise.all([maria.page(), ben.page()]);
  for (const page of [marias, bens]) await button(page, `${channel} 2 on the air`).tap();
  await button(bens, "MED-1 2 on the air").tap();
  await sees(marias, `Hold to talk on ${channel}`);
  await button(marias, "Keep microphone open").tap();
  await sees(marias, "Heard by 1 of 1");
  await isWhole(marias, "#talk");

  await pressUrgent(marias);
  await sees(bens, `URGENT: ${name} (MEDIC-12) on ${channel}`);
  await sees(bens, `Speaking: ${name} (MEDIC-12) on ${channel}`);
  await isWhole(bens, "#alarm", "#speakers", "#talk");
  await shoot(bens, "narrow");
});
