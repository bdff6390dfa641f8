// The audio thread. Each 10 ms from the microphone is traded for 10 ms to play.

const BLOCK = 160;
/** Samples kept in hand at first, and at most, against a late answer. */
const LEAST_SLACK = 2 * BLOCK;
const MOST_SLACK = 12 * BLOCK;
/** Two seconds of blocks. The slack that so many have not needed is given up. */
const REVIEW = 200;

class Headset extends AudioWorkletProcessor {
  captured = new Int16Array(BLOCK);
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
   * @param {Int16Array} block
   */
  take(block) {
    this.queue.push(...block);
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
      this.captured[this.filled++] = Math.max(-1, Math.min(1, microphone?.[at] ?? 0)) * 32767;
      if (this.filled === BLOCK) {
        this.worker?.postMessage(microphone ? this.captured.buffer : new ArrayBuffer(0));
        this.filled = 0;
      }
    }
    return true;
  }
}

registerProcessor("headset", Headset);
