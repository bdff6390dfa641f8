// Known issues. Each test demands what is right, and is expected to fail.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { button, enrolAll, sees } from "./rig.js";
import { inSight, resize } from "./sight.js";

const LIST = new URL("../../docs/reference/known-issues.md", import.meta.url);

/** As `muster_known::issue`. @param {string} title @param {RegExp} reason @param {() => Promise<void>} demand */
async function issue(title, reason, demand) {
  assert(readFileSync(LIST, "utf8").includes(`- **${title}.**`), `no known issue is "${title}"`);
  await assert.rejects(demand, reason);
}

test("a small phone shows Regroup beside the card of the lost", async (t) => {
  const [ana, ...others] = enrolAll(t, ["Ana,A-1,MED", "Ben,B-2,MED", "Cy,C-3,MED", "Di,D-4,MED"]);
  assert(ana);
  const page = await (await ana.up()).page();
  for (const it of others) await it.up(ana);
  await sees(page, "4 in the call");
  for (const it of others.slice(1)) it.child?.kill("SIGKILL");
  const regroup = button(page, /^Regroup/).first();
  await regroup.waitFor();
  await sees(page, /Lost on MED/);
  await resize(page, { width: 320, height: 568 });
  await issue("Cards can hide what is urgent", /out of sight/, () => inSight("lost", regroup));
});
