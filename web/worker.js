// Carries sound between the audio thread and the peer, so that drawing the page cannot delay it.

import { connect } from "./line.js";

/** Half a second. Past that the peer has stalled, and old speech must not pile up for it. */
const MAX_UNANSWERED = 50;

self.onmessage = ({ data: secret, ports: [worklet] }) => {
  if (!worklet) return;
  let unanswered = 0;
  let elsewhere = false;
  const line = connect(
    "/sound",
    () => secret,
    (block) => {
      unanswered--;
      if (typeof block === "string") return;
      if (elsewhere !== (block.byteLength === 0)) {
        elsewhere = !elsewhere;
        self.postMessage(elsewhere);
      }
      worklet.postMessage(block);
    },
    () => {
      unanswered = 0;
    },
  );
  worklet.onmessage = ({ data: block }) => {
    if (unanswered < MAX_UNANSWERED && line.send(block)) unanswered++;
  };
};
