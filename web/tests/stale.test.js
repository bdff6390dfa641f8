// The microphone opens only where, and when, its person meant it to.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { button, enrol, enrolAll, eventually, hold, Peer, sees } from "./rig.js";

/** @import { Page } from "playwright-core" */

/** Gives the function that counts the presses which the page has sent since. @param {Page} page */
async function countPresses(page) {
  const presses = await page.evaluateHandle(() => {
    const [count, send] = [{ value: 0 }, WebSocket.prototype.send];
    WebSocket.prototype.send = function (data) {
      count.value += Number(String(data).includes('"press"'));
      send.call(this, data);
    };
    return count;
  });
  return () => presses.evaluate(({ value }) => value);
}

/** @param {Page} caller @param {string} name @param {Page} callee */
async function ring(caller, name, callee) {
  await button(caller, /^Ring/).tap();
  await caller.keyboard.type(`${name}\n`);
  await button(callee, "Answer").waitFor();
}

test("a tap from before a sleep does not open the microphone after it", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const page = await ana.page();
  await button(page, "Keep microphone open").tap({ trial: true });
  ana.child?.kill("SIGSTOP");
  await page.locator("#open").dispatchEvent("click");
  await sees(page, "Muster is not answering");
  ana.child?.kill("SIGCONT");
  await sees(page, "That came too late");
  await sees(page, "Hold to talk");
  await button(page, "Keep microphone open").tap();
  await sees(page, "Open microphone");
});

test("a tap that is held up on its way opens no other call", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED-1;LOG-1", "Ben,B-2,MED-1;LOG-1");
  await ben.up(await ana.up());
  const page = await ana.page();
  await page.routeWebSocket(/scene/, (socket) => {
    const peer = socket.connectToServer();
    socket.onMessage((act) => {
      if (String(act).includes('"open"')) ana.ask("leave", "--call=MED-1");
      peer.send(act);
    });
  });
  await page.reload();
  await button(page, "LOG-1 2 on the air").waitFor();
  await button(page, "MED-1 2 on the air").tap();
  await sees(page, "Hold to talk on MED-1");
  await button(page, "Keep microphone open").tap();
  await sees(page, "The button is on another call now");
  await sees(page, "Hold to talk");
});

test("Space talks while it is held, on the small button and over the safety code", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const page = await ana.page();
  await sees(page, "Hold to talk");
  await button(page, "Keep microphone open").press("Enter");
  await button(page, /^Mute$/).press("Enter");
  for (const opener of [undefined, button(page, "Safety code")]) {
    await opener?.tap();
    await sees(page, "Hold to talk");
    await page.keyboard.down("Space");
    await sees(page, "Talking");
    await page.keyboard.up("Space");
    await sees(page, "Hold to talk");
  }
  assert(await page.locator("#safety").isVisible());
});

test("typed words go into their box when Acknowledge or a ring takes the keyboard", async (t) => {
  const [ana, ben] = enrol(t, "Ana,A-1,MED-1", "Ben,B-2,MED-1");
  await ben.up(await ana.up());
  const [page, bens] = await Promise.all([ana.page(), ben.page()]);
  await sees(page, "2 in the call.");
  const [presses, box] = [await countPresses(page), page.getByLabel("Your text")];
  await button(page, "Texts").tap();
  await page.keyboard.type("do");
  ben.ask("alert");
  await button(page, "Acknowledge").click();
  await page.keyboard.type(" not");
  assert.equal(await box.inputValue(), "do not");

  // The keys bear their own times, however long a busy machine takes over the ring.
  const [keys, timestamp] = [await page.context().newCDPSession(page), Date.now() / 1000];
  const type = async (/** @type {string} */ words) => {
    for (const key of words) {
      await keys.send("Input.dispatchKeyEvent", { type: "keyDown", key, text: key, timestamp });
      await keys.send("Input.dispatchKeyEvent", { type: "keyUp", key, timestamp });
    }
  };
  await type(" cross");
  await ring(bens, "Ana", page);
  await type(" the bridge");
  assert.equal(await presses(), 0);
  assert.equal(await box.inputValue(), "do not cross the bridge");
});

test("a channel that is chosen in a rung call keeps the button", async (t) => {
  const rows = ["Ana,A-1,MED-1;LOG-1", "Ben,B-2,MED-1", "Cy,C-3,LOG-1"];
  const [ana, ben, cy] = enrolAll(t, rows);
  assert(ana && ben && cy);
  await ben.up(await ana.up());
  await cy.up(ana);
  const [page, cys] = await Promise.all([ana.page(), cy.page()]);
  await button(page, "LOG-1 2 on the air").waitFor();
  await button(page, "MED-1 2 on the air").tap();
  await ring(cys, "Ana", page);
  await button(page, "Answer").tap();
  await sees(page, "Open microphone to Cy");
  const closed = ben.ask("status").calls[0].call;
  await ben.stop("SIGKILL");
  await ben.up(ana);
  await eventually("MED-1 has a new id", () => {
    const [call] = ben.ask("status").calls;
    return call?.phase === "live" && call.call !== closed;
  });
  await button(page, "LOG-1 2 on the air").tap();
  await hold(page);
  await sees(page, "Talking on LOG-1");
  await sees(page, "Heard by 1 of 1");
});

test("what nobody can hear again is given up, and does not wait for a newcomer", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  await ana.admit("Ben", "--audio=none");
  const page = await ana.page();
  await hold(page);
  await sees(page, "Nobody hears you");
  await page.mouse.up();
  await button(page, "Say it again").tap();
  await sees(page, "That was not said again");
  const cy = await ana.admit("Cy", `--speaker=${ana.home}/cy.wav`);
  await eventually("Cy listens", () => ana.ask("status").calls[0].listeners.length);
  await sleep(3000);
  assert.deepEqual(cy.ask("replay", "--list").transmissions, []);
});
