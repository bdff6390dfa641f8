// An order that waits for the person fills the page. A card with that right also sends them, and sees the count.

import { confirm, show } from "./dialogs.js";
import { sentOrders, updateOrders } from "./drafts.js";
import { drawList, find, findAs, findButton, idOf, write } from "./draw.js";
import { openMicrophone } from "./sound.js";

/** @import { Card, OrderRequest, OrdersScene, Scene, StandingOrder } from "./scene.js" */
/** @import { Send, ShownCard } from "./types.js" */

/** The longest voice, and the peer's sample rate. */
const [LONGEST_S, RATE] = [15, 16_000];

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
  findButton(document, "#command").onclick = open;
  findButton(dialog, ".close").onclick = () => dialog.close();
  dialog.addEventListener("close", () => stop?.());

  /** @param {{question: string, detail: string, verb: string}} asking @param {Exclude<OrderRequest, "list">} request */
  function ask({ question, detail, verb }, request) {
    dialog.close();
    const act = () => {
      const isNew = "send" in request;
      if (isNew) {
        before = orders.standing.map(idOf);
        const sent = { device, text: words.value, to: channels.value, replaced, known: before };
        updateOrders((all) => [...all, { ...sent, id: crypto.randomUUID(), doubted: false }]);
      }
      send({ orders: [request, isNew && voice ? inBase64(voice) : null] });
      // The question closes after this.
      setTimeout(open);
    };
    confirm({ question, detail, grave: { verb, act }, applies: (scene) => scene.orders.may_send });
  }

  form.onsubmit = (event) => {
    event.preventDefault();
    const to = channels.value.split(/[,;]/).flatMap((name) => name.trim() || []);
    const whom = to.join(", ") || (replaced ? "those who had the last" : "everybody");
    const replaces = replaced ? [replaced] : null;
    const order = { text: words.value, to: to.length > 0 ? to : null, replaces };
    const question = `Send this order to ${whom}?`;
    ask({ question, detail: words.value, verb: "Send the order" }, { send: order });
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
  }

  /** @param {HTMLElement} element @param {StandingOrder} order */
  function drawStanding(element, { id, heading, text, count, teams, more }) {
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
      if (replaced) words.focus();
      drawDialog();
    };
    findButton(element, ".cancel").onclick = () =>
      ask(
        { question: "Cancel this order?", detail: text, verb: "Cancel the order" },
        { cancel: { names: [id], source: null } },
      );
  }

  function drawDialog() {
    drawForm();
    drawList(find(dialog, ".standing"), "standing", orders.standing, idOf, drawStanding);
  }

  /** @param {Card[]} waiting */
  function drawWaiting([first, ...rest]) {
    const section = find(document, "#order");
    section.hidden = !first;
    if (!first) return;
    write(find(section, "h2"), first.headline);
    write(find(section, ".words"), first.detail);
    write(find(section, ".more"), rest.length ? `${rest.length} more to come.` : "");
    const answer = findButton(section, "button");
    answer.dataset.means = first.id;
    answer.onclick = () => send({ note: [null, { acknowledge: first.id }] });
  }

  /** Lets go of the orders that the peer shows, and of all that were somebody else's. */
  function settle() {
    updateOrders((all) =>
      all.filter((sent) => {
        const news = orders.standing.filter((it) => it.count && !sent.known.includes(it.id));
        const isShown = news.some((it) => !sent.doubted || it.text.trim() === sent.text.trim());
        return sent.device === device && !isShown;
      }),
    );
  }

  /** One for each order that the peer may never have got. @returns {ShownCard[]} */
  function cards() {
    const doubted = sentOrders().filter((it) => it.doubted);
    return doubted.map(({ id, text, to, replaced: old }) => {
      const discard = () => updateOrders((all) => all.filter((it) => it.id !== id));
      const edit = () => {
        [words.value, channels.value, replaced] = [text, to, old];
        drawDialog();
        open();
      };
      const choices = device ? [{ verb: "Open it", act: edit }] : [];
      return {
        id,
        mood: "doubtful",
        headline: "This ORDER may NOT have been sent:",
        detail: text,
        choices: [...choices, { verb: "Discard", act: discard }],
      };
    });
  }

  /** @param {Scene} scene */
  function draw(scene) {
    [orders, device] = [scene.orders, scene.notes.device];
    if (device) settle();
    else doubt();
    const isSent = (/** @type {StandingOrder} */ it) => it.count && !before?.includes(it.id);
    if (before && orders.standing.some(isSent)) {
      before = voice = replaced = undefined;
      form.reset();
      dialog.scrollTop = 0;
    }
    if (!orders.standing.some(({ id }) => id === replaced)) replaced = undefined;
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
