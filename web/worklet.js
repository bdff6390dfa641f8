// The audio thread. Each 10 ms from the microphone is traded for 10 ms to play.

const BLOCK = 160;
/** Samples kept in hand at first, and at most, against a late answer. */
const LEAST_SLACK = 2 * BLOCK;
const MOST_SLACK = 12 * BLOCK;
/** Two seconds of blocks. The slack that so many have not needed is given up. */
const REVIEW = 200;
/** A message starts with this many 16-bit words of the peer's time. */
const STAMP = 4;
/** How many blocks the browser may hold between the microphone and this thread. */
const IN_BROWSER = 4;

class Headset extends AudioWorkletProcessor {
  /** A stamp from before any of the block was captured, and the block. */
  captured = new Int16Array(STAMP + BLOCK);
  /** The peer's time in its last answer. @type {Int16Array} */
  stamp = new Int16Array(STAMP);
  /** What that was as each of the last blocks began. @type {Int16Array[]} */
  stamps = Array(IN_BROWSER).fill(this.stamp);
  filled = 0;
  /** @type {number[]} */
  queue = [];
  /** The shortest that the queue has been since the last review. */
  lowest = Infinity;
  blocks = 0;
  /** @type {MessagePort | undefined} */
  worker;

  constructor() {
    super();
    this.port.onmessage = ({ ports: [worker] }) => {
      this.worker = worker;
      if (worker) worker.onmessage = ({ data }) => this.take(new Int16Array(data));
    };
  }

  /**
   * A late answer leaves a gap and then a longer queue, which is the slack for the next one.
   * @param {Int16Array} answer
   */
  take(answer) {
    if (answer.length > 0) this.stamp = answer.subarray(0, STAMP);
    this.queue.push(...answer.subarray(STAMP));
    if (this.queue.length > MOST_SLACK) this.queue.splice(0, this.queue.length - LEAST_SLACK);
    if (++this.blocks % REVIEW === 0) {
      if (this.lowest >= LEAST_SLACK) this.queue.splice(0, this.lowest - BLOCK);
      this.lowest = Infinity;
    }
  }

  /** @param {Float32Array[][]} inputs @param {Float32Array[][]} outputs */
  process(inputs, outputs) {
    const [microphone, speaker] = [inputs[0]?.[0], outputs[0]?.[0]];
    if (!speaker) return true;
    const played = this.queue.splice(0, speaker.length);
    this.lowest = Math.min(this.lowest, this.queue.length);
    for (let at = 0; at < speaker.length; at++) {
      speaker[at] = (played[at] ?? 0) / 32768;
      const sample = Math.max(-1, Math.min(1, microphone?.[at] ?? 0));
      this.captured[STAMP + this.filled++] = sample * 32767;
      if (this.filled === BLOCK) {
        this.worker?.postMessage(microphone ? this.captured.buffer : new ArrayBuffer(0));
        this.filled = 0;
        this.stamps.push(this.stamp);
        this.captured.set(this.stamps.shift() ?? []);
      }
    }
    return true;
  }
}

registerProcessor("headset", Headset);
