// Nothing is acted on unread, and nothing that was typed or tapped is lost unsaid.

import assert from "node:assert/strict";
import { test } from "node:test";
import { aim, button, confirm, enrolAll, eventually, Peer, sees, tapAt } from "./rig.js";
import { inSight, resize } from "./sight.js";

/** @import { TestContext } from "node:test" */

/** Ana may do everything, and has the page. @param {TestContext} t */
async function gather(t) {
  const rows = ["Ana,A-1,CMD;MED,orders;watch;deputy", "Ben,B-2,CMD;MED,"];
  const [ana, ben] = enrolAll(t, rows, "name,callsign,channels,rights");
  assert(ana && ben);
  await ben.up(await ana.up());
  return { ana, ben };
}

/** @param {Peer} peer @returns {{id: string}[]} */
const ordersOf = (peer) => peer.ask("order").orders;
/** @param {Peer} peer @returns {string | undefined} */
const alertAt = (peer) => peer.ask("status").calls[0].alerts[0]?.text;

test("the next order opens at its top, and no key that was meant for the last answers it", async (t) => {
  const { ana, ben } = await gather(t);
  const page = await ben.page();
  await resize(page, { width: 320, height: 568 });
  for (const name of ["First", "Second", "Third"]) {
    ana.ask("order", `${name}: ${"leave by the north bridge and wait there. ".repeat(4)}`);
  }
  await sees(page, "2 more to come");
  await button(page, "Acknowledge").tap();
  await sees(page, "1 more to come");
  await inSight("second order", page.locator("#order h2"));

  await button(page, "Acknowledge").press("Enter");
  await page.locator("#order", { hasText: "First:" }).waitFor();
  assert.equal(await page.locator("#order button:focus").count(), 0);
});

test("words that are typed straight into Alert or Orders go to its box", async (t) => {
  const { ana, ben } = await gather(t);
  const page = await ana.page();
  await button(page, "CMD 2 on the air").click();
  await button(page, "Orders").click();
  await page.keyboard.type("leave by the bridge");
  assert.equal(await page.getByLabel("The order").inputValue(), "leave by the bridge");
  await confirm(page, "Back");

  await page.getByRole("region", { name: "CMD" }).getByRole("button", { name: "Alert" }).click();
  await page.keyboard.type("man down at the north gate\n");
  await eventually("the alert", () =>
    JSON.stringify(ben.ask("status").calls).includes('"man down at the north gate"'),
  );
});

test("an order does not cover an alert that is being typed", async (t) => {
  const { ana, ben } = await gather(t);
  const page = await ben.page();
  await button(page, "CMD 2 on the air").click();
  await page.getByRole("region", { name: "CMD" }).getByRole("button", { name: "Alert" }).click();
  await page.keyboard.type("man down");
  ana.ask("order", "Evacuate");
  await sees(page, "ORDER from Ana");
  await page.keyboard.press("Enter");
  await eventually("the alert", () => JSON.stringify(ana.ask("status").calls).includes("man down"));
  await page.getByRole("alertdialog").getByText("Evacuate").waitFor();
});

test("an order is replaced only by a question that names it, and for no more channels than it had", async (t) => {
  const { ana } = await gather(t);
  const page = await ana.page();
  ana.ask("order", "Evacuate", "--to", "MED");
  await button(page, "Orders").tap();
  await button(page, "Replace it").tap();
  await confirm(page, "Back");
  await button(page, "Orders").tap();
  assert.equal(await button(page, /^Replace$/).count(), 0);

  await button(page, "Replace it").tap();
  await page.getByLabel("The order").fill("Bring two stretchers");
  await button(page, /^Replace$/).tap();
  await sees(page, /END .*Evacuate.* for MED, and send this order to MED\?/);
  ana.ask("order", "--cancel", ordersOf(ana)[0]?.id ?? "");
  await page.locator("#confirm").waitFor({ state: "hidden" });
  await button(page, "Orders").tap();
  await sees(page, "The order that you were replacing is over");
  await button(page, /^Send$/).tap();
  await sees(page, "Send this order to MED?");
});

test("no box cuts what is typed into it", async (t) => {
  const { ana, ben } = await gather(t);
  const page = await ana.page();
  await button(page, "Orders").tap();
  await page.getByLabel("The order").fill("x".repeat(1001));
  assert.equal((await page.locator("#orders .text:invalid").inputValue()).length, 1001);
  await confirm(page, "Back");
  await button(page, "Change the plan").tap();
  await page.getByLabel("Who?").fill("B-2");
  await page.getByLabel("Put them on").pressSequentially("SHELTER-1, SHELTER-2, MED, LOGISTICS");
  await button(page, /^Move$/).tap();
  await eventually("the move", () => JSON.stringify(ben.ask("status")).includes('"LOGISTICS"'));
});

test("a cancel that a stalled peer never took is said to be so", async (t) => {
  const { ana } = await gather(t);
  const page = await ana.page();
  ana.ask("order", "Evacuate");
  await button(page, "Orders").tap();
  await button(page, "Cancel it").tap();
  const cancel = await aim(button(page, "Cancel the order"));
  ana.child?.kill("SIGSTOP");
  await tapAt(page, cancel, Date.now());
  await ana.stop("SIGKILL");
  await sees(page, "This ORDER may NOT have been cancelled");
  await ana.up();
  await button(page, "Cancel it again").tap();
  await confirm(page, "Cancel the order");
  await page.getByText("may NOT have been cancelled").waitFor({ state: "detached" });
  assert.equal(await page.locator("#orders .standing section").count(), 0);
});

test("an alert's words outlast a restart in the middle of them", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const [ben] = [await ana.admit("Ben"), await ana.admit("Cy")];
  const page = await ben.page();
  await button(page, /^Alert$/).tap();
  await page.getByLabel("What is wrong").fill("Given up");
  await confirm(page, "Back");
  await page.reload();
  await sees(page, "3 in the call.");
  assert.equal(await page.getByText("Given up").count(), 0);

  await button(page, /^Alert$/).tap();
  await page.getByLabel("What is wrong").fill("Roof is do");
  await ben.stop("SIGKILL");
  await sees(page, "You have NOT raised this alert");
  await ben.start("join");
  await sees(page, "3 in the call.");
  await button(page, "Raise it").tap();
  await eventually("the alert", () => alertAt(ana) === "Roof is do");
  await page.getByText("NOT raised this").waitFor({ state: "detached" });
});

test("End shift names a draft that it would delete", async (t) => {
  const { ana } = await gather(t);
  const page = await ana.page();
  await button(page, "MED 2 on the air").tap();
  await page.getByRole("region", { name: "MED" }).getByRole("button", { name: "Texts" }).tap();
  await page.getByLabel("Your text").fill("half a thought");
  await confirm(page, "Back");
  await button(page, "This device").tap();
  await confirm(page, "End shift");
  await sees(page, /NOT been sent, and is deleted: .*half a thought/);
});

test("a channel that is joined from its tile or from the board gets the button", async (t) => {
  const { ana } = await gather(t);
  const page = await ana.page();
  const fromTheBoard = async () => {
    await button(page, "Board").tap();
    await button(page, "Join MED").tap();
  };
  for (const join of [() => button(page, "MED Not joined").tap(), fromTheBoard]) {
    await button(page, "MED 2 on the air").waitFor();
    await button(page, "CMD 2 on the air").tap();
    await sees(page, "Hold to talk on CMD");
    ana.ask("leave", "MED");
    await button(page, "MED Not joined").waitFor();
    await join();
    await sees(page, "Hold to talk on MED");
  }
});

test("a hang-up that ends the peer says that an alert stands, and that a text has not left", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const ben = await ana.admit("Ben");
  const page = await ben.page();
  await sees(page, "2 in the call.");
  ben.ask("alert");
  await sees(page, "Your ALERT");
  await ana.stop("SIGKILL");
  await button(page, "Texts").tap();
  await page.getByLabel("Your text").fill("on my way");
  await page.keyboard.press("Enter");
  await page.locator("#texts .mine").waitFor();
  await confirm(page, "Back");
  await button(page, "Hang up").tap();
  await sees(page, "Your alert still stands there.");
  await confirm(page, "Hang up");
  await page.locator("#ending").waitFor();
  await page.locator("#notices").getByText("Nobody else has").waitFor();
});
