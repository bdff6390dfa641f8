// The key and the proof that this page has, and how it comes by them: see the page's keys.rs.

import { greeting } from "./line.js";

/** Whether the peer is on a laptop across the network, and not on this device. */
export const isHandset = location.protocol === "https:";

const store = isHandset ? localStorage : sessionStorage;
/** It is never stored: after a reload the page could be the work of whoever has the port by then. */
let lasting = "";

/** The key and the proof, with a dot between them, or "". */
export function secret() {
  const found = store.getItem("secret") ?? "";
  return /^\w+\.\w+$/.test(found) ? found : "";
}

/** Takes the secret out of the address bar, where it could be read over a shoulder. */
export async function takeSecret() {
  const given = location.hash.slice(1);
  history.replaceState(null, "", "/");
  addEventListener("hashchange", () => location.reload());
  const found = isHandset && /^\w+$/.test(given) ? await greeting("/pair", given) : given;
  if (found) store.setItem("secret", found);
}

/** @param {string} text */
export function keepLasting(text) {
  lasting = text;
}

/** Whether a peer runs that this page has no way to learn the key of, as after a reload or an unpairing. */
export async function isOutdated() {
  const key = secret().split(".")[0] ?? "";
  if (isHandset) return (await greeting("/paired", key)) === "false";
  return !lasting && Boolean(await greeting("/run", "run")) && !(await greeting("/settings", key));
}

/** The secret of the peer that runs now, which may be a later one. */
export async function renewedSecret() {
  const run = lasting && (await greeting("/run", "run"));
  if (run) {
    const bytes = (/** @type {string} */ text) => new TextEncoder().encode(text);
    const hmac = { name: "HMAC", hash: "SHA-256" };
    const key = await crypto.subtle.importKey("raw", bytes(lasting), hmac, false, ["sign"]);
    const tag = new Uint8Array(await crypto.subtle.sign(hmac, key, bytes(run)));
    const digits = Array.from(tag, (byte) => byte.toString(16).padStart(2, "0")).join("");
    store.setItem("secret", `${digits.slice(0, 32)}.${digits.slice(32)}`);
  }
  return secret();
}
