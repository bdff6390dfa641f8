// The device itself: whose it is, the handsets that it carries, and its buttons.

import { focusTalk } from "./button.js";
import { ask, confirm, drawCode, turnTo } from "./dialogs.js";
import { allUnsent } from "./drafts.js";
import { drawList, find, findAs, findButton, idOf, quote, write } from "./draw.js";
import { connect } from "./line.js";
import { showPlan, showPlanProblem, wirePlan } from "./plan.js";
import { greyPicture, SEVERAL, scan, textOf } from "./scan.js";
import { keepLasting, secret } from "./secret.js";
import { drawWalkIn, showCode } from "./walk-in.js";

/** @import { Pairing, Scanned, Send, Settings, SettingsAct, SettingsWord } from "./types.js" */

/** How long the peer may take to start again as somebody else. */
const RESTART_MS = 10_000;
/** How long a pairing code can be used: see the page's keys.rs. */
const PAIRING_MS = 600_000;
const NO_CODE = { text: null, several: false };
const UNDONE = "Muster did not answer, so that may not have been done. Try again.";
/** A question, what comes of a yes, and its button. @type {[string, string, string]} */
const DELETE = ["Delete what has not been sent?", "that is lost for good", "Delete it and go on"];
/** @type {typeof DELETE} */
const CUT_OFF = [
  "Cut this handset off?",
  "its person can neither talk nor hear until they have scanned the new code",
  "Cut it off and pair",
];

const dialog = findAs(document, "#settings", HTMLDialogElement);
const card = findAs(document, "#card", HTMLDialogElement);
const pairing = findAs(document, "#pairing", HTMLDialogElement);

/**
 * `isRestarting` tells whether the peer has gone only to start again. Call `reopen` whenever it has
 * been lost: this socket is mostly silent, and would not show that by itself.
 * @param {Send} sendGesture @param {(text: string) => void} showProblem
 */
export function wireSettings(sendGesture, showProblem) {
  /** @param {string} text */
  const tellProblem = (text) => {
    awaitAnswer(false);
    if (!showPlanProblem(text)) showProblem(text);
  };
  let restartedAt = -Infinity;
  /** Takes what the last picture said. @type {(found: Scanned) => void} */
  let scanned = () => {};
  let unanswered = 0;
  let expiry = 0;
  /** The act that waits for its reply. @type {SettingsAct | undefined} */
  let last;
  const line = connect("/settings", secret, handle, () => scanned(NO_CODE), handleOpen);
  /** @param {SettingsAct} act */
  const send = (act) => {
    last = act;
    if (line.send(JSON.stringify(act))) unanswered++;
    else tellProblem(UNDONE);
  };
  /** @param {ArrayBuffer} picture @returns {Promise<Scanned>} */
  const read = (picture) =>
    new Promise((resolve) => {
      scanned = resolve;
      if (!line.send(picture)) resolve(NO_CODE);
    });

  function handleOpen() {
    if (unanswered) tellProblem(UNDONE);
    unanswered = 0;
  }

  /** @param {string | ArrayBuffer} data */
  function handle(data) {
    /** @type {SettingsWord} */
    const word = JSON.parse(String(data));
    if (!("state" in word || "scanned" in word)) unanswered--;
    if ("state" in word) {
      keepLasting(word.lasting ?? "");
      draw(word.state, send);
    } else if ("scanned" in word) scanned(word.scanned);
    else if ("problem" in word) tellProblem(word.problem);
    else if ("plan" in word) showPlan(word.plan);
    else if ("code" in word) showCode(word.code);
    else if ("pairing" in word) offer(word.pairing);
    else if ("loss" in word) askAgain(word.loss);
    else if ("may_end_shift" in word) askToEndShift();
    else if (word.restarting) [restartedAt, last] = [performance.now(), undefined];
  }

  /** @param {Pairing} code */
  function offer(code) {
    showPairing(code);
    clearTimeout(expiry);
    expiry = window.setTimeout(() => {
      if (!pairing.open) return;
      turnTo(dialog);
      tellProblem(`The code for ${code.name} has expired. Pair again gives a new one.`);
    }, PAIRING_MS);
  }

  function askToEndShift() {
    if (!dialog.open) return;
    const detail = "It hangs up, and forgets your card and calls. The log stays, with the texts.";
    const [first, ...rest] = allUnsent();
    const more = rest.length ? `, and ${rest.length} more` : "";
    const loss = first ? `This has NOT been sent, and is deleted: ${quote(first)}${more}. ` : "";
    ask("End your shift?", loss + detail, { verb: "End shift", act: () => send("end_shift") });
  }

  /** @param {string} loss */
  function askAgain(loss) {
    const act = typeof last === "object" && "anyway" in last ? last.anyway[0] : last;
    if (!act) return;
    turnTo();
    const [question, outcome, verb] = typeof act === "object" && "pair" in act ? CUT_OFF : DELETE;
    confirm({
      question,
      detail: `${loss} If you go on, ${outcome}.`,
      grave: { verb, act: () => send({ anyway: [act, loss] }) },
      applies: (it) => !it.ending,
    });
  }

  /** @param {string | null} text */
  function takeCard(text) {
    if (text === null) return;
    turnTo();
    send({ card: text });
  }

  wirePlan((deputy) => send({ deputy }), read);
  for (const one of [dialog, card, pairing]) findButton(one, ".close").onclick = () => one.close();
  findButton(document, "#device").onclick = () => turnTo(dialog);
  const [pasted, file] = [
    findAs(card, ".text", HTMLInputElement),
    findAs(card, ".file", HTMLInputElement),
  ];
  findButton(document, "#begin").onclick = () => turnTo(card);
  // A card is its holder's key, and the next person may open this dialog.
  card.addEventListener("close", () => findAs(card, "form", HTMLFormElement).reset());
  findAs(card, "form", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    takeCard(pasted.value);
  };
  findButton(card, ".choose-file").onclick = () => file.click();
  file.onchange = async () => {
    const chosen = file.files?.[0];
    if (!chosen) return;
    const image = await createImageBitmap(chosen).catch(() => {});
    const { text, several } = image
      ? await read(greyPicture(image, image.width, image.height))
      : { text: await textOf(chosen), several: false };
    file.value = "";
    if (text === null) tellProblem(several ? SEVERAL : "No QR code can be read in that picture.");
    takeCard(text);
  };
  findButton(card, ".scan").onclick = async () => {
    turnTo();
    takeCard(await scan(read));
  };
  findButton(document, "#entry .scan").onclick = async () => {
    turnTo();
    const ticket = await scan(read);
    if (ticket) sendGesture({ ticket });
    focusTalk();
  };
  return { isRestarting: () => performance.now() < restartedAt + RESTART_MS, reopen: line.reopen };
}

/** @param {boolean} isAwaited */
function awaitAnswer(isAwaited) {
  find(dialog, ".shift").style.visibility = isAwaited ? "hidden" : "";
}
dialog.addEventListener("close", () => awaitAnswer(false));

/** @param {Settings} settings @param {(act: SettingsAct) => void} send */
function draw({ shift, deputy, walk_in, handsets, buttons }, send) {
  drawWalkIn(walk_in, send);
  find(document, "#deputy").hidden = !deputy;
  find(document, "#device").hidden = shift !== "end" && !handsets && !buttons;
  find(document, "#begin").hidden = shift !== "begin";
  find(dialog, ".shift").hidden = shift !== "end";
  findButton(dialog, ".shift").onclick = () => {
    // Until the answer, a second tap would seem to confirm a question that is not up yet.
    awaitAnswer(true);
    send("may_end_shift");
  };

  if (handsets?.some(({ id, paired }) => paired && id === pairing.dataset.handset)) pairing.close();
  find(dialog, ".handsets").hidden = !handsets;
  const name = findAs(dialog, ".handsets input", HTMLInputElement);
  findAs(dialog, ".handsets form", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    send({ add_handset: name.value });
    name.value = "";
  };
  drawList(find(dialog, ".handsets ul"), "handset", handsets ?? [], idOf, (item, handset) => {
    const { id, name, paired } = handset;
    write(find(item, "bdi"), name);
    write(find(item, "span"), paired ? "Paired" : "Not paired");
    const [pair, remove] = [findButton(item, ".pair"), findButton(item, ".remove")];
    [pair.ariaLabel, remove.ariaLabel] = [`Pair again: ${name}`, `Remove ${name}`];
    pair.onclick = () => send({ pair: id });
    remove.onclick = () => {
      const detail = "It hangs up, and its identity, card and log are deleted.";
      ask(`Remove the handset of ${name}?`, detail, {
        verb: "Remove",
        act: () => send({ remove_handset: id }),
      });
    };
  });

  find(dialog, ".buttons").hidden = !buttons;
  if (!buttons) return;
  write(find(dialog, ".buttons > p"), buttons.trouble ?? "");
  for (const role of /** @type {const} */ (["talk", "alert"])) {
    const row = find(dialog, `[data-role=${role}]`);
    write(find(row, "span"), buttons[role].words);
    findButton(row, ".pick").onclick = () => {
      send({ pick_button: role });
      dialog.addEventListener("close", () => send("stop_picking"), { once: true });
    };
    findButton(row, ".forget").hidden = !buttons[role].chosen;
    findButton(row, ".forget").onclick = () => send({ forget_button: role });
  }
}

/** @param {Pairing} offer */
function showPairing({ id, name, certificate, fingerprint, page }) {
  pairing.dataset.handset = id;
  write(find(pairing, "bdi"), name);
  write(find(pairing, ".fingerprint"), fingerprint);
  for (const [step, { address, modules }] of Object.entries({ certificate, page })) {
    drawCode(findAs(pairing, `.${step} canvas`, HTMLCanvasElement), modules);
    write(find(pairing, `.${step} .address`), address);
  }
  turnTo(pairing);
}
