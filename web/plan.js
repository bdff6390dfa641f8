// What a deputy does: moving people, vouching for a walk-in, revoking a lost device, closing the period.

import { ask, turnTo } from "./dialogs.js";
import { find, findAs, findButton, write } from "./draw.js";
import { scan, textOf } from "./scan.js";

/** @import { DeputyAct, PlanWords } from "./types.js" */

const dialog = findAs(document, "#plan", HTMLDialogElement);
/** @param {string} name */
const form = (name) => findAs(dialog, `form.${name}`, HTMLFormElement);
/** @param {string} selector */
const input = (selector) => findAs(dialog, selector, HTMLInputElement);
/** What is typed there, parted by commas. @param {string} selector */
const listIn = (selector) =>
  input(selector)
    .value.split(/[,;]/)
    .map((it) => it.trim())
    .filter(Boolean);

/** @param {(act: DeputyAct) => void} send @param {import("./scan.js").Read} read */
export function wirePlan(send, read) {
  /** @param {DeputyAct} act */
  const sign = (act) => {
    turnTo(dialog);
    write(find(dialog, ".done"), "Signing…");
    send(act);
  };
  /** @param {string} name @param {() => void} act */
  const onSubmit = (name, act) => {
    form(name).onsubmit = (event) => {
      event.preventDefault();
      act();
    };
  };
  findButton(dialog, ".close").onclick = () => dialog.close();
  findButton(document, "#deputy").onclick = () => {
    turnTo(dialog);
    send("show");
  };
  onSubmit("move", () => {
    const [on, off] = [listIn(".on"), listIn(".off")];
    if (on.length + off.length)
      sign({ sign: { place: listIn(".who").map((who) => ({ who, on, off })) } });
    else write(find(dialog, ".done"), "Name a channel to put them on, or to take them off.");
  });
  const file = input(".file");
  findButton(dialog, ".choose-file").onclick = () => file.click();
  file.onchange = async () => {
    const chosen = file.files?.[0];
    if (!chosen) return;
    const text = await textOf(chosen);
    file.value = "";
    const detail = "Each person on the sheet is put on the channels that it gives them.";
    ask(
      `Move people by ${chosen.name}?`,
      detail,
      { verb: "Only those channels", act: () => sign({ sheet: [text, true] }) },
      { verb: "Those as well", act: () => sign({ sheet: [text, false] }) },
    );
  };
  onSubmit("vouch", async () => {
    const [name, callsign] = [
      input(".newcomer").value.trim(),
      input(".callsign").value.trim() || null,
    ];
    const typed = input(".code").value;
    if (!typed) turnTo();
    const code = typed || (await scan(read));
    if (code) sign({ sign: { enrol: { code, name, callsign, on: listIn(".channels") } } });
    else turnTo(dialog);
  });
  onSubmit("revoke", () => {
    const who = input(".revoke input").value.trim();
    const detail = "It is shut out of every call. Only a new card from the office undoes that.";
    ask(`Revoke the device of ${who}?`, detail, {
      verb: "Revoke",
      act: () => sign({ sign: { revoke: who } }),
    });
  });
  onSubmit("closing", () => {
    const keeps = listIn(".closing input");
    const but = keeps.length ? `, but for those on ${keeps.join(", ")}` : "";
    const effect = `Everybody goes back to the channels of their card${but}.`;
    ask("Close the period?", `${effect} Every walk-in's card ends.`, {
      verb: "Close it",
      act: () => sign({ sign: { close: keeps } }),
    });
  });
}

/** @param {PlanWords} words */
export function showPlan({ done, overview }) {
  write(find(dialog, ".done"), done);
  write(find(dialog, ".overview"), overview);
  if (!done) return;
  for (const one of dialog.querySelectorAll("form")) one.reset();
  dialog.scrollTop = 0;
}

/** Whether it has taken `problem`, which then stays until the next act. @param {string} problem */
export function showPlanProblem(problem) {
  if (dialog.open) write(find(dialog, ".done"), problem);
  dialog.scrollTop = 0;
  return dialog.open;
}
