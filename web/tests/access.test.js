// What another page in the same browser can do. tests/commands/page.rs has the other programs.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { browse, eventually, Peer, sees } from "./rig.js";

/** A web server of the test's own. @param {import("node:test").TestContext} t @param {number} port */
async function serve(t, port) {
  const server = createServer((_, response) => response.end("<!doctype html><title>Other</title>"));
  await once(server.listen(port, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return server;
}

test("another page cannot open a socket, even with the key, or frame the page", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const { href, host, hash } = new URL(ana.ask("page").address);
  const other = /** @type {import("node:net").AddressInfo} */ ((await serve(t, 0)).address());
  const page = await browse(t, `http://127.0.0.1:${other.port}/`);
  /** @param {string} path */
  const opens = (path) =>
    page.evaluate(
      ({ url, key }) =>
        new Promise((answer) => {
          const socket = new WebSocket(url, key);
          socket.onopen = socket.onerror = ({ type }) => answer(type === "open");
        }),
      { url: `ws://${host}${path}`, key: hash.slice(1).split(".")[0] },
    );
  assert.deepEqual([await opens("/scene"), await opens("/sound")], [false, false]);
  await page.evaluate(
    (src) =>
      new Promise((onload) => {
        document.body.append(Object.assign(document.createElement("iframe"), { src, onload }));
      }),
    href,
  );
  assert.match(page.frames()[1]?.url() ?? "", /^chrome-error:/);

  await page.goto(`http://${host}/`);
  await sees(page, "This address has no key");
  assert.deepEqual([await opens("/scene"), await opens("/sound")], [true, true]);
  await page.goto(href);
  await sees(page, "Alone in the call");
  assert.equal(page.url(), `http://${host}/`);
  const inline = page.addScriptTag({ content: "document.title = 'ran'" });
  await assert.rejects(inline, /Content Security Policy/);
});

test("a page that outlives its peer sends nothing to whoever takes the port", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const page = await ana.page();
  await sees(page, "Hold to talk");
  assert(ana.child);
  ana.child.kill("SIGKILL");
  await once(ana.child, "exit");
  /** The opcode of the first frame on each socket. @type {number[]} */
  const opcodes = [];
  const server = await serve(t, Number(new URL(page.url()).port));
  server.on("upgrade", ({ headers }, socket) => {
    const challenge = `${headers["sec-websocket-key"]}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`;
    const key = String(headers["sec-websocket-protocol"]);
    socket.write(
      "HTTP/1.1 101 \r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
        `Sec-WebSocket-Accept: ${createHash("sha1").update(challenge).digest("base64")}\r\n` +
        `Sec-WebSocket-Protocol: ${key}\r\n\r\n`,
    );
    // The key is all that it has to offer as the proof.
    socket.write(Buffer.concat([Buffer.from([0x81, key.length]), Buffer.from(key)]));
    socket.on("error", () => {});
    socket.once("data", (frame) => {
      opcodes.push(frame[0] & 0x0f);
      socket.destroy();
    });
  });
  await eventually("the page tries twice", () => opcodes.length >= 2);
  const CLOSE = 8;
  assert.deepEqual(new Set(opcodes), new Set([CLOSE]));
  await sees(page, "Muster is not answering");
  await sees(page, "For a new page, open Muster");
});
