// A handset's microphone and loudspeaker, by WebRTC. The peer's side is in crates/handset.

import { connect } from "./line.js";
import { secret } from "./secret.js";
import { ASKING, explain, openMicrophone, playFallingTone } from "./sound.js";

/** @import { Button, Gesture } from "./scene.js" */

/** The peer sends its time twice a second. */
const PATIENCE_MS = 3000;
/** How long the handshakes may take. */
const SETTING_UP_MS = 6000;
/** A card that came and went sooner would only move the buttons under a finger. */
const UNTOLD_MS = 1500;
/** A browser gives the same statistics again if it is asked sooner. */
const STATISTICS_MS = 100;
/** One size, since sizes that vary give away what is said. After a loss, copies take part of it. */
const OPUS = "maxplaybackrate=16000;maxaveragebitrate=32000;cbr=1;useinbandfec=1";
/** When an act is repeated, besides at each stamp. Without end, that would fill SCTP's window. */
const REPEATS_MS = [0, 30, 90, 200];
/** A longer act is left to the socket. */
const LONGEST_ACT = 200;
const MOST_ACTS = 16;

export class HandsetSound {
  #onTrouble;
  #onLost;
  /** The peer's number for the scenes' socket, and how many acts have gone into that. */
  #socket = { number: 0, acts: 0 };
  /** Those that the peer may not have, by their numbers. @type {[number, Gesture][]} */
  #undone = [];
  /** @type {RTCDataChannel | undefined} */
  #channel;
  #speaker = new Audio();
  /** @type {MediaStreamTrack | undefined} */
  #microphone;
  /** Ends the present link. @type {(() => void) | undefined} */
  #hangUp;
  #timer = 0;
  /** Counts the links, so that one which is given up while it is set up goes no further. */
  #turn = 0;
  #needed = false;
  #pressed = false;
  #open = false;
  /** Why there is no microphone. */
  #cause = "";
  #silent = false;
  #linked = false;
  /** Whether the present link has been so long in coming that its person is told. */
  #slow = false;

  /**
   * @param {(trouble: string) => void} onTrouble Gets "" for none.
   * @param {() => void} onLost Is told that the laptop has fallen silent.
   */
  constructor(onTrouble, onLost) {
    this.#onLost = onLost;
    this.#onTrouble = onTrouble;
    // Nobody hears a locked screen's sound for sure, so it must not count as listening.
    document.addEventListener("visibilitychange", () => this.#relink());
    addEventListener("pointerup", () => this.#silent && this.#play());
    // The system may stop it too, as for a telephone call.
    this.#speaker.onpause = () => this.#linked && this.#play();
  }

  start() {
    this.#needed = true;
    this.#relink();
  }

  /** @param {boolean} needed */
  setNeeded(needed) {
    // The browser's first question about the microphone is left to be answered.
    if (needed === this.#needed || this.#cause === ASKING) return;
    this.#needed = needed;
    this.#relink();
  }

  stop() {
    this.#needed = this.#pressed = this.#open = false;
    this.#relink();
    const context = new AudioContext();
    playFallingTone(context).onended = () => context.close();
  }

  /**
   * The laptop gets silence unless the microphone is live, however late it hears of a release.
   * @param {Gesture} sent
   */
  follow(sent) {
    const act = typeof sent === "object" && "on" in sent ? sent.on[1] : sent;
    if (act === "press" || act === "release") this.#pressed = act === "press";
    if (act === "open" || act === "mute" || act === "press") this.#open = act === "open";
    this.#gate();
  }

  /** @param {{socket: number, done: number}} receipt */
  handleReceipt({ socket, done }) {
    this.#socket.number = socket;
    this.#undone = this.#undone.filter(([number]) => number > done);
  }

  /** The socket is gone, and its acts with it. */
  handleClose() {
    this.#socket = { number: 0, acts: 0 };
    this.#undone.splice(0);
  }

  /** Has an act go beside the sound too, since its socket may be seconds behind. @param {Gesture} act */
  hurry(act) {
    const number = ++this.#socket.acts;
    if (JSON.stringify(act).length > LONGEST_ACT) return;
    this.#undone.push([number, act]);
    for (const wait of REPEATS_MS) setTimeout(() => this.#repeat(), wait);
  }

  #repeat() {
    if (!this.#undone.length || this.#channel?.readyState !== "open") return;
    this.#channel.send(JSON.stringify([this.#socket.number, this.#undone.slice(0, MOST_ACTS)]));
  }

  /** @param {Button} button */
  draw({ state, urgent }) {
    this.#open = state === "open" || urgent;
    this.#gate();
  }

  #gate() {
    if (this.#microphone) this.#microphone.enabled = this.#pressed || this.#open;
  }

  async #relink() {
    const turn = ++this.#turn;
    this.#hangUp?.();
    clearTimeout(this.#timer);
    this.#microphone?.stop();
    this.#hangUp = this.#microphone = undefined;
    this.#slow &&= this.#needed && !document.hidden && !this.#linked;
    this.#linked = false;
    setTimeout(() => {
      this.#slow ||= turn === this.#turn && this.#needed && !document.hidden;
      this.#report();
    }, UNTOLD_MS);
    this.#cause = this.#needed && !document.hidden ? ASKING : "";
    this.#report();
    if (!this.#cause) return;
    const found = await openMicrophone().then((stream) => stream.getAudioTracks()[0], explain);
    if (turn !== this.#turn) return typeof found === "object" ? found.stop() : undefined;
    this.#cause = typeof found === "string" ? found : "";
    if (typeof found === "object") {
      this.#microphone = found;
      found.onended = () => this.#relink();
      this.#gate();
    }
    this.#link();
    this.#report();
  }

  #link() {
    const link = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
    const direction = this.#microphone ? "sendrecv" : "recvonly";
    const { receiver } = link.addTransceiver(this.#microphone ?? "audio", { direction });
    const channel = link.createDataChannel("time", { ordered: false, maxRetransmits: 0 });
    channel.binaryType = "arraybuffer";
    this.#channel = channel;
    let countedAt = -Infinity;
    channel.onmessage = async ({ data }) => {
      if (typeof data === "string") {
        return this.handleReceipt({ socket: this.#socket.number, done: Number(data) });
      }
      this.#repeat();
      clearTimeout(this.#timer);
      this.#timer = window.setTimeout(this.#onLost, PATIENCE_MS);
      if (!this.#linked) this.#play();
      this.#linked = true;
      if (performance.now() < countedAt + STATISTICS_MS) return;
      countedAt = performance.now();
      const answer = new Uint8Array(17);
      answer.set(new Uint8Array(data));
      answer[12] = Number(!this.#speaker.paused);
      const counts = new DataView(answer.buffer);
      (await link.getStats()).forEach(({ type, packetsSent, packetsReceived }) => {
        if (type === "outbound-rtp") counts.setUint32(8, packetsSent, true);
        if (type === "inbound-rtp") counts.setUint32(13, packetsReceived, true);
      });
      if (channel.readyState === "open") channel.send(answer);
    };
    this.#speaker.srcObject = new MediaStream([receiver.track]);

    const offer = async () => {
      await link.setLocalDescription();
      line.send(link.localDescription?.sdp ?? "");
    };
    const takeAnswer = (/** @type {string | ArrayBuffer} */ answer) => {
      line.close();
      const sdp = String(answer).replace(/(a=fmtp:\d+) .*/, `$1 ${OPUS}`);
      link.setRemoteDescription({ type: "answer", sdp });
    };
    const line = connect("/handset", secret, takeAnswer, () => {}, offer);
    this.#timer = window.setTimeout(() => this.#relink(), SETTING_UP_MS);
    this.#hangUp = () => {
      line.close();
      link.close();
    };
  }

  async #play() {
    this.#silent = await this.#speaker.play().then(
      () => false,
      ({ name }) => name === "NotAllowedError",
    );
    this.#report();
  }

  #report() {
    const silent = this.#silent && "This window is silent until you tap it.";
    const waiting = this.#hangUp && !this.#linked && "The sound is being connected.";
    const lasting = [this.#cause !== ASKING && this.#cause, silent];
    const troubles = this.#slow ? [this.#cause, silent, waiting] : lasting;
    this.#onTrouble(this.#needed ? troubles.filter(Boolean).join(" ") : "");
  }
}
