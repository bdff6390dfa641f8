// A WebSocket to the peer that served this page.

const RETRY_MS = 1000;

/**
 * Keeps a socket open. Nothing is sent or believed until the other end has shown the proof.
 * @param {string} path
 * @param {string} secret The key and the proof, with a dot between them.
 * @param {(data: string | ArrayBuffer) => void} onMessage
 * @param {() => void} onClose
 */
export function connect(path, secret, onMessage, onClose) {
  const [key, proof] = secret.split(".");
  /** @type {WebSocket | undefined} */
  let trusted;
  let wanted = true;

  function open() {
    const socket = new WebSocket(`ws://${location.host}${path}`, key);
    socket.binaryType = "arraybuffer";
    socket.onmessage = ({ data }) => {
      if (socket === trusted) onMessage(data);
      else if (data === proof) trusted = socket;
      else socket.close();
    };
    socket.onclose = () => {
      trusted = undefined;
      if (!wanted) return;
      onClose();
      setTimeout(open, RETRY_MS);
    };
  }

  open();
  return {
    /** Returns whether there was a peer to send to. @param {string | ArrayBuffer} data */
    send(data) {
      trusted?.send(data);
      return trusted !== undefined;
    },
    close() {
      wanted = false;
      trusted?.close();
    },
  };
}
