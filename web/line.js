// A WebSocket to the peer that served this page.

const RETRY_MS = 500;
/** How long the peer may take to say its first word. */
const PATIENCE_MS = 5000;

/** What names this window, if it must be the only one. @type {string | undefined} */
let own;

/** The peer heeds a handset's newest socket. So only its newest window may open one. */
export function replaceOtherWindows() {
  own = crypto.randomUUID();
  localStorage.setItem("window", own);
}

export const isReplaced = () => own !== undefined && localStorage.getItem("window") !== own;

/** @param {string} path @param {string} key */
function dial(path, key) {
  const socket = new WebSocket(`${location.origin.replace("http", "ws")}${path}`, key);
  socket.binaryType = "arraybuffer";
  return socket;
}

/**
 * The first word on a socket that is opened for no more, or "".
 * @param {string} path @param {string} key @returns {Promise<string>}
 */
export function greeting(path, key) {
  const socket = dial(path, key);
  return new Promise((resolve) => {
    socket.onmessage = ({ data }) => resolve(String(data));
    socket.onclose = () => resolve("");
    setTimeout(resolve, PATIENCE_MS, "");
  }).finally(() => socket.close());
}

/**
 * Keeps a socket open. Nothing is sent or believed until the other end has shown the proof.
 * @param {string} path
 * @param {() => string | Promise<string>} secret Gives the key and the proof, with a dot between them.
 * @param {(data: string | ArrayBuffer) => void} onMessage
 * @param {() => void} onClose
 * @param {() => void} [onOpen]
 */
export function connect(path, secret, onMessage, onClose, onOpen) {
  /** @type {WebSocket | undefined} */
  let socket;
  let trusted = false;
  let wanted = true;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let timer;

  async function open() {
    const [key = "", proof] = (await secret()).split(".");
    if (!wanted) return;
    if (isReplaced()) return onClose();
    socket = dial(path, key);
    timer = setTimeout(drop, PATIENCE_MS);
    socket.onclose = drop;
    socket.onmessage = ({ data }) => {
      if (trusted) return onMessage(data);
      if (data !== proof) return drop();
      trusted = true;
      clearTimeout(timer);
      onOpen?.();
    };
  }

  /** A browser holds a socket back for seconds once many have failed, but no plain request. */
  function openOnceServed() {
    if (!wanted) return;
    fetch("/icon.svg", { cache: "no-store", signal: AbortSignal.timeout(RETRY_MS) }).then(
      open,
      ({ name }) => {
        if (name === "TimeoutError") open();
        else setTimeout(openOnceServed, RETRY_MS);
      },
    );
  }

  /** It does not wait for the other end, which may be out of range. */
  function drop() {
    if (!socket) return;
    clearTimeout(timer);
    socket.onclose = socket.onmessage = null;
    socket.close();
    [socket, trusted] = [undefined, false];
    if (!wanted) return;
    setTimeout(openOnceServed, RETRY_MS);
    onClose();
  }

  open();
  return {
    /** Returns whether there was a peer to send to. @param {string | ArrayBuffer} data */
    send(data) {
      if (trusted) socket?.send(data);
      return trusted;
    },
    reopen: drop,
    close() {
      wanted = false;
      drop();
    },
  };
}
