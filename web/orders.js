// An order that waits for the person fills the page. A card with that right also sends them, and sees the count.

import { confirm, isPrompting, show } from "./dialogs.js";
import { sentOrders, updateOrders } from "./drafts.js";
import { drawList, find, findAs, findButton, idOf, quote, write } from "./draw.js";
import { openMicrophone } from "./sound.js";

/** @import { SentOrder } from "./drafts.js" */
/** @import { Card, OrderRequest, OrdersScene, Scene, StandingOrder } from "./scene.js" */
/** @import { Send, ShownCard } from "./types.js" */

/** The longest voice, and the peer's sample rate. */
const [LONGEST_S, RATE] = [15, 16_000];
const OVERTAKEN = "The order that you were replacing is over. This is now a new one.";

/** @type {OrdersScene} */
export const NO_ORDERS = { waiting: [], may_send: false, standing: [] };

const dialog = findAs(document, "#orders", HTMLDialogElement);
const form = findAs(dialog, "form", HTMLFormElement);
const [words, channels] = [
  findAs(form, ".text", HTMLInputElement),
  findAs(form, ".to", HTMLInputElement),
];

/** @param {Send} send @param {(problem: string) => void} showProblem */
export function wireOrders(send, showProblem) {
  let orders = NO_ORDERS;
  /** The order that the next takes the place of. @type {string | undefined} */
  let replaced;
  /** That one's channels. */
  let reach = "";
  /** Whether it has ended by itself, so that the form is now for a new order. */
  let isOvertaken = false;
  /** What has been recorded, and what stops a recording. @type {Int16Array | undefined} */
  let voice;
  /** @type {(() => void) | undefined} */
  let stop;
  /** The orders that stood when one was sent. The form keeps its words until another shows. @type {string[] | undefined} */
  let before;
  /** Whose the page is, while it has a peer. */
  let device = "";

  const doubt = () => updateOrders((all) => all.map((it) => ({ ...it, doubted: true })));
  doubt();

  const open = () => show(dialog, (scene) => scene.orders.may_send);
  findButton(document, "#command").onclick = () => {
    if (!words.value) [replaced, isOvertaken] = [undefined, false];
    drawDialog();
    open();
  };
  findButton(dialog, ".close").onclick = () => dialog.close();
  dialog.addEventListener("close", () => stop?.());

  /** @param {Omit<SentOrder, "id" | "device" | "doubted">} sent */
  const noteSent = (sent) =>
    updateOrders((all) => [...all, { ...sent, device, id: crypto.randomUUID(), doubted: false }]);

  /**
   * The question stays up only while the order that it `ends` stands.
   * @param {{question: string, detail: string, verb: string, ends: string | undefined}} asking
   * @param {Exclude<OrderRequest, "list">} request
   */
  function ask({ question, detail, verb, ends }, request) {
    for (const open of document.querySelectorAll("dialog")) open.close();
    const act = () => {
      const isNew = "send" in request;
      if (isNew) {
        before = orders.standing.map(idOf);
        noteSent({ text: words.value, to: channels.value, replaced, reach, known: before });
      } else
        noteSent({ text: detail, to: "", replaced: undefined, known: [], cancels: ends ?? "" });
      send({ orders: [request, isNew && voice ? inBase64(voice) : null] });
      // The question closes after this.
      setTimeout(open);
    };
    const applies = (/** @type {Scene} */ { orders: { may_send, standing } }) =>
      may_send && (!ends || standing.some(({ id }) => id === ends));
    confirm({ question, detail, grave: { verb, act }, applies });
  }

  /** @param {string} id @param {string} text */
  const askToCancel = (id, text) =>
    ask(
      { question: "Cancel this order?", detail: text, verb: "Cancel the order", ends: id },
      { cancel: { names: [id], source: null } },
    );

  const replacedOrder = () => orders.standing.find(({ id }) => id === replaced);

  form.onsubmit = (event) => {
    event.preventDefault();
    const to = channels.value.split(/[,;]/).flatMap((name) => name.trim() || []);
    const old = replacedOrder();
    const whom = to.join(", ") || (old && reach) || "everybody";
    const replaces = replaced ? [replaced] : null;
    const order = { text: words.value, to: to.length > 0 ? to : null, replaces };
    const ending = old && `END ${quote(old.text)} for ${reach || "everybody"}, and send`;
    const question = `${ending ?? "Send"} this order${voice ? " and its voice" : ""} to ${whom}?`;
    ask({ question, detail: words.value, verb: "Send the order", ends: replaced }, { send: order });
  };

  findButton(form, ".record").onclick = async () => {
    if (stop) return stop();
    if (voice) voice = undefined;
    else {
      voice = await record((stopper) => {
        stop = stopper;
        drawForm();
      }).catch((error) => void showProblem(`This browser records nothing: ${error.message}.`));
      stop = undefined;
    }
    drawForm();
  };

  function drawForm() {
    const [recorder, submit] = [findButton(form, ".record"), findButton(form, ".primary")];
    const kept = voice && `Drop the voice (${Math.ceil(voice.length / RATE)} s)`;
    write(recorder, stop ? "Stop recording" : (kept ?? "Record a voice"));
    recorder.ariaPressed = String(Boolean(stop));
    submit.disabled = Boolean(stop);
    write(submit, replaced ? "Replace" : "Send");
    channels.placeholder = replaced ? "The same" : "Everybody";
    const [old, note] = [replacedOrder(), find(dialog, ".replacing")];
    note.hidden = !old && !isOvertaken;
    write(note, old ? `This takes the place of ${quote(old.text)}` : OVERTAKEN);
  }

  /** @param {HTMLElement} element @param {StandingOrder} order */
  function drawStanding(element, { id, heading, text, to, count, teams, more }) {
    write(find(element, "h3"), heading);
    write(find(element, ".words"), text);
    write(find(element, ".count"), count);
    write(find(element, ".more"), more);
    drawList(find(element, "ul"), "row", teams, idOf, (row, team) => {
      row.dataset.mood = team.mood;
      write(find(row, ".who"), team.id);
      write(find(row, ".when"), team.detail);
    });
    const replace = findButton(element, ".replace");
    replace.ariaPressed = String(replaced === id);
    replace.onclick = () => {
      replaced = replaced === id ? undefined : id;
      [reach, isOvertaken] = [to.join(", "), false];
      if (replaced) words.focus();
      drawDialog();
    };
    findButton(element, ".cancel").onclick = () => askToCancel(id, text);
  }

  function drawDialog() {
    drawForm();
    drawList(find(dialog, ".standing"), "standing", orders.standing, idOf, drawStanding);
  }

  /** @param {Card[]} waiting */
  function drawWaiting([first, ...rest]) {
    const section = find(document, "#order");
    const wasHidden = section.hidden;
    // Covering an alert that is being typed would swallow its Enter. The order has a card meanwhile.
    section.hidden = !first || isPrompting();
    if (!first) return;
    write(find(section, "h2"), first.headline);
    write(find(section, ".words"), first.detail);
    write(find(section, ".more"), rest.length ? `${rest.length} more to come.` : "");
    const answer = findButton(section, "button");
    if (answer.dataset.means !== first.id || wasHidden) {
      // Each is read from its top, and no key that was meant for the last answers it.
      for (const frame of [find(document, "main"), document.body]) frame.scrollTop = 0;
      answer.blur();
    }
    answer.dataset.means = first.id;
    answer.onclick = () => send({ note: [null, { acknowledge: first.id }] });
  }

  /** Lets go of the orders that the peer shows, and of all that were somebody else's. */
  function settle() {
    updateOrders((all) =>
      all.filter((sent) => {
        const news = orders.standing.filter((it) => it.count && !sent.known.includes(it.id));
        const isShown = news.some((it) => !sent.doubted || it.text.trim() === sent.text.trim());
        const stands = orders.standing.some(({ id }) => id === sent.cancels);
        return sent.device === device && (sent.cancels ? stands : !isShown);
      }),
    );
  }

  /** One for each order or cancel that the peer may never have got. @returns {ShownCard[]} */
  function cards() {
    const doubted = sentOrders().filter((it) => it.doubted);
    return doubted.map(({ id, text, to, replaced: old, reach: oldReach = "", cancels }) => {
      const discard = () => updateOrders((all) => all.filter((it) => it.id !== id));
      const edit = () => {
        [words.value, channels.value, replaced, reach] = [text, to, old, oldReach];
        followReplaced();
        drawDialog();
        open();
      };
      const again = cancels
        ? { verb: "Cancel it again", act: () => askToCancel(cancels, text) }
        : { verb: "Open it", act: edit };
      const choices = device ? [again] : [];
      return {
        id,
        mood: "doubtful",
        headline: `This ORDER may NOT have been ${cancels ? "cancelled" : "sent"}:`,
        detail: text,
        choices: [...choices, { verb: "Discard", act: discard }],
      };
    });
  }

  /** Words that were meant for one order's channels do not become an order to everybody. */
  function followReplaced() {
    if (!replaced || replacedOrder()) return;
    [replaced, isOvertaken] = [undefined, true];
    channels.value ||= reach;
  }

  /** @param {Scene} scene */
  function draw(scene) {
    [orders, device] = [scene.orders, scene.notes.device];
    if (device) settle();
    else doubt();
    const isSent = (/** @type {StandingOrder} */ it) => it.count && !before?.includes(it.id);
    if (before && orders.standing.some(isSent)) {
      before = voice = replaced = undefined;
      isOvertaken = false;
      form.reset();
      dialog.scrollTop = 0;
    }
    if (device) followReplaced();
    find(document, "#command").hidden = !orders.may_send;
    drawWaiting(orders.waiting);
    drawDialog();
  }

  // The person is told of a refusal, and the form still has the words.
  const handleRefusal = () => updateOrders((all) => all.filter((it) => it.doubted));
  return { draw, cards, handleRefusal };
}

/** Records until it is stopped, or for as long as an order may last. @param {(stop: () => void) => void} begun */
async function record(begun) {
  const stream = await openMicrophone();
  const recorder = new MediaRecorder(stream);
  /** @type {Promise<BlobEvent>} */
  const done = new Promise((resolve) => recorder.addEventListener("dataavailable", resolve));
  recorder.start();
  const timer = setTimeout(() => recorder.stop(), LONGEST_S * 1000);
  begun(() => recorder.stop());
  const { data } = await done;
  clearTimeout(timer);
  for (const track of stream.getTracks()) track.stop();
  const sound = await new OfflineAudioContext(1, 1, RATE).decodeAudioData(await data.arrayBuffer());
  const samples = sound.getChannelData(0).subarray(0, LONGEST_S * RATE);
  return Int16Array.from(samples, (sample) => Math.max(-1, Math.min(1, sample)) * 32_767);
}

/** @param {Int16Array} samples */
function inBase64({ buffer }) {
  return btoa(Array.from(new Uint8Array(buffer), (byte) => String.fromCharCode(byte)).join(""));
}
