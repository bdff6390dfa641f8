// The browser's microphone and loudspeaker. The peer decides whether anybody hears the former.

import { secret } from "./secret.js";

export const ASKING = "Allow the microphone, so that you can talk.";
/** @type {Record<string, string>} */
const CAUSES = {
  NotAllowedError: "The microphone was refused. Allow it in the browser's site settings.",
  NotFoundError: "No microphone was found. Plug one in.",
  NotReadableError: "The microphone cannot be read. Another program may have it.",
};

export function openMicrophone() {
  const audio = { echoCancellation: true, noiseSuppression: true, autoGainControl: true };
  return navigator.mediaDevices.getUserMedia({ audio });
}

/** Some browsers will not say. */
async function isMicrophoneAllowed() {
  const permission = await navigator.permissions?.query({ name: "microphone" }).catch(() => {});
  return permission?.state === "granted";
}

/** Why there is no microphone. @param {unknown} error */
export function explain(error) {
  const cause = error instanceof Error && CAUSES[error.name];
  return `${cause || `The microphone does not work: ${error}.`} You can still listen.`;
}

/** @param {AudioContext} context */
export function playFallingTone(context) {
  const now = context.currentTime;
  const tone = new OscillatorNode(context);
  tone.frequency.setValueAtTime(880, now).exponentialRampToValueAtTime(330, now + 0.5);
  tone.connect(new GainNode(context, { gain: 0.2 })).connect(context.destination);
  tone.start(now);
  tone.stop(now + 0.5);
  return tone;
}

export class Sound {
  /** At the browser's own rate, since some take a microphone at no other. The peer converts. */
  #context = new AudioContext({ latencyHint: "interactive" });
  #onTrouble;
  /** @type {AudioWorkletNode | undefined} */
  #headset;
  /** @type {Worker | undefined} */
  #worker;
  /** @type {MediaStreamAudioSourceNode | undefined} */
  #microphone;
  /** Why there is no microphone. */
  #cause = "";
  #elsewhere = false;
  #stopped = false;
  #resting = false;
  #failures = 0;

  /** @param {(trouble: string) => void} onTrouble Gets "" for none. */
  constructor(onTrouble) {
    this.#onTrouble = onTrouble;
    this.#context.onstatechange = () => this.#report();
    // A browser may play nothing until the page has been touched.
    for (const touch of ["pointerup", "keydown"]) {
      addEventListener(touch, () => this.#context.resume());
    }
    navigator.mediaDevices.ondevicechange = () => this.#stopped || this.#resting || this.#listen();
  }

  /** Starts the sound, or takes it back from another window. */
  async start() {
    this.#stopped = this.#resting = false;
    if (!(await this.#load()) || this.#stopped || this.#resting) return;
    if (!this.#headset) {
      const mono = /** @type {const} */ ({ channelCount: 1, channelCountMode: "explicit" });
      this.#headset = new AudioWorkletNode(this.#context, "headset", {
        ...mono,
        outputChannelCount: [2],
      });
    }
    this.#headset.connect(this.#context.destination);
    const { port1, port2 } = new MessageChannel();
    this.#headset.port.postMessage(null, [port1]);
    this.#worker?.terminate();
    this.#worker = new Worker("/worker.js", { type: "module" });
    this.#worker.postMessage(secret(), [port2]);
    this.#elsewhere = false;
    this.#worker.onmessage = ({ data }) => {
      this.#elsewhere = data;
      this.#report();
    };
    await this.#listen();
  }

  /** While there is no call and no ring, the microphone is let go. @param {boolean} needed */
  setNeeded(needed) {
    if (needed && this.#resting) this.start();
    if (needed || this.#resting) return;
    this.#resting = true;
    this.#elsewhere = false;
    this.#worker?.terminate();
    this.#headset?.disconnect();
    this.#drop("");
  }

  /** Gives up the microphone, with a falling tone: the peer is not there to play one. */
  stop() {
    if (this.#stopped) return;
    this.#stopped = true;
    this.#worker?.terminate();
    this.#drop("");
    playFallingTone(this.#context);
  }

  /** It fails if the peer goes meanwhile. A browser never fetches a name again that has failed. */
  async #load() {
    const failures = this.#failures;
    try {
      await this.#context.audioWorklet.addModule(`/worklet.js#${failures}`);
      return true;
    } catch {
      this.#failures = Math.max(this.#failures, failures + 1);
      if (!this.#resting) this.#drop("The sound could not be started.");
      return false;
    }
  }

  async #listen() {
    // A card that came and went at once would move the buttons under a finger.
    const cause = (await isMicrophoneAllowed()) ? "" : ASKING;
    if (this.#microphone) return this.#report();
    this.#drop(cause);
    try {
      const mediaStream = await openMicrophone();
      this.#drop("");
      this.#microphone = new MediaStreamAudioSourceNode(this.#context, { mediaStream });
      if (this.#stopped || this.#resting || !this.#headset) return this.#drop("");
      this.#microphone.connect(this.#headset);
      for (const track of mediaStream.getTracks()) {
        track.onended = () => {
          this.#drop("");
          this.#listen();
        };
      }
      this.#context.resume();
    } catch (error) {
      this.#drop(explain(error));
    }
  }

  /** @param {string} cause */
  #drop(cause) {
    for (const track of this.#microphone?.mediaStream.getTracks() ?? []) track.stop();
    this.#microphone?.disconnect();
    this.#microphone = undefined;
    this.#cause = cause;
    this.#report();
  }

  #report() {
    const silent = this.#context.state !== "running" && "This window is silent until you tap it.";
    const elsewhere = this.#elsewhere && !this.#cause && "Another window has the sound.";
    const troubles = [this.#cause, silent, elsewhere].filter(Boolean);
    this.#onTrouble(this.#stopped ? "" : troubles.join(" "));
  }
}
