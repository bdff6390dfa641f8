// The audio thread. Each 10 ms from the microphone is traded for 10 ms to play.

const BLOCK = Math.round(sampleRate / 100);
/** Samples kept in hand at first, and at most, against a late answer. */
const LEAST_SLACK = 2 * BLOCK;
const MOST_SLACK = 12 * BLOCK;
/** Two seconds of blocks. The slack that so many have not needed is given up. */
const REVIEW = 200;
/** The 16-bit words of a stamp, and of all before the samples: see src/screen/page/carrier.rs. */
const STAMP = 4;
const HEAD = STAMP + 3;
/** How many blocks the browser may hold between the microphone and this thread. */
const IN_BROWSER = 3;

class Headset extends AudioWorkletProcessor {
  /** The next message. Its stamp is from before any of its sound was captured. */
  captured = new Int16Array(HEAD + BLOCK);
  /** The peer's time in its last answer. @type {Int16Array} */
  stamp = new Int16Array(STAMP);
  /** What that was as each of the last blocks began. @type {Int16Array[]} */
  stamps = Array(IN_BROWSER).fill(this.stamp);
  filled = 0;
  /** Left and right in one number, as they come. @type {number[]} */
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
    this.queue.push(...new Int32Array(answer.buffer).subarray(STAMP / 2));
    if (this.queue.length > MOST_SLACK) this.queue.splice(0, this.queue.length - LEAST_SLACK);
    if (++this.blocks % REVIEW === 0) {
      if (this.lowest >= LEAST_SLACK) this.queue.splice(0, this.lowest - BLOCK);
      this.lowest = Infinity;
    }
  }

  /** @param {Float32Array[][]} inputs @param {Float32Array[][]} outputs */
  process(inputs, outputs) {
    const [microphone, [left, right] = []] = [inputs[0]?.[0], outputs[0]];
    if (!left || !right) return true;
    const played = this.queue.splice(0, left.length);
    this.lowest = Math.min(this.lowest, this.queue.length);
    for (let at = 0; at < left.length; at++) {
      const both = played[at] ?? 0;
      left[at] = ((both << 16) >> 16) / 32768;
      right[at] = (both >> 16) / 32768;
      const sample = Math.max(-1, Math.min(1, microphone?.[at] ?? 0));
      this.captured[HEAD + this.filled++] = sample * 32767;
      if (this.filled === BLOCK) {
        this.captured.set([sampleRate & 0xffff, sampleRate >> 16, microphone ? 1 : 0], STAMP);
        this.worker?.postMessage(this.captured.buffer);
        this.filled = 0;
        this.stamps.push(this.stamp);
        this.captured.set(this.stamps.shift() ?? []);
      }
    }
    return true;
  }
}

registerProcessor("headset", Headset);
