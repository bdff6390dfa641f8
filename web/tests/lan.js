// A second host, in a network namespace of its own, with a cable to this one that can lose packets.

import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { browse, folder } from "./rig.js";

let cables = 0;

export class Lan {
  #cable = `lan${++cables}`;
  /** This host's address on it. */
  near = `10.77.${cables}.1`;
  #far = `10.77.${cables}.2`;
  #home = mkdtempSync(join(folder, "phone-"));
  /** @type {string[]} */
  #enter = [];

  /** @param {import("node:test").TestContext} test */
  constructor(test) {
    this.test = test;
  }

  async plug() {
    const holder = spawn("unshare", ["--net", "sh", "-c", "echo; exec cat"]);
    // Last of all. Left to the kernel, the cable would go during the next test, and Chromium gives
    // up what it is loading whenever an address goes.
    const unplug = () => {
      spawnSync("ip", ["link", "delete", this.#cable]);
      holder.kill();
    };
    this.test.after(() => this.test.after(unplug));
    await once(holder.stdout, "data");
    this.#enter = ["--net", `--target=${holder.pid}`];
    // An IPv6 address would come a moment later, and Chromium then gives up what it is loading.
    const near = `ip link add ${this.#cable} type veth peer name eth0 netns ${holder.pid}
      ip addr add ${this.near}/24 dev ${this.#cable}; ip link set ${this.#cable} addrgenmode none
      ip link set ${this.#cable} up`;
    execFileSync("sh", ["-ec", near]);
    this.run(`ip link set lo up; ip addr add ${this.#far}/24 dev eth0; ip link set eth0 addrgenmode none
      ip link set eth0 up; ip route add default via ${this.near}`);
    return this;
  }

  /** Runs a script on the other host. @param {string} script */
  run(script) {
    return String(
      execFileSync("nsenter", [...this.#enter, "sh", "-ec", script], { cwd: this.#home }),
    );
  }

  /** Loses this share of packets each way. @param {number} percent */
  lose(percent) {
    const rule = (/** @type {string} */ hook, /** @type {string} */ side) =>
      `chain ${hook} { type filter hook ${hook} priority 0; ${side} eth0 numgen random mod 100 lt ${percent} drop; }`;
    const table = `table inet loss { ${rule("input", "iifname")}; ${rule("output", "oifname")}; }`;
    this.run(percent ? `nft 'flush ruleset; ${table}'` : "nft flush ruleset");
  }

  /** Queues what the other host sends, or lets all of that go. @param {boolean} held */
  hold(held) {
    this.run(
      `tc qdisc replace dev eth0 root tbf rate ${held ? "1kbit" : "1gbit"} burst 2000 limit 1mb`,
    );
  }

  /** The bytes that the other host has taken and sent, and when they were counted. */
  traffic() {
    const [{ stats64 }] = JSON.parse(this.run("ip -json -statistics link show eth0"));
    return { down: stats64.rx.bytes, up: stats64.tx.bytes, at: performance.now() };
  }

  /** Has the other host's browsers trust the certificate at `address`. @param {string} address */
  install(address) {
    const { hostname, port, pathname } = new URL(address);
    const get = `require("http").get("http://${this.near}:${port}${pathname}",
      { headers: { host: "${hostname}:${port}" } }, (it) => it.pipe(process.stdout))`;
    mkdirSync(join(this.#home, ".pki/nssdb"), { recursive: true });
    this.run(`node -e '${get}' >root.crt; certutil -N --empty-password -d sql:.pki/nssdb
      certutil -A -n muster -t C,, -i root.crt -d sql:.pki/nssdb`);
    return join(this.#home, "root.crt");
  }

  /** What multicast DNS says of `name`, when it is asked as a phone asks. @param {string} name */
  lookUp(name) {
    const labels = name.split(".").flatMap((label) => [label.length, ...Buffer.from(label)]);
    const query = [0, 7, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, ...labels, 0, 0, 1, 0, 1];
    return this.run(`node -e 'const socket = require("dgram").createSocket("udp4");
      socket.on("message", (it) => { console.log(it.subarray(-4).join(".")); process.exit(); });
      socket.send(Buffer.from([${query}]), 5353, "224.0.0.251"); setTimeout(process.exit, 500)'`).trim();
  }

  /** Opens `address` in a browser on the other host. @param {string} address */
  browse(address) {
    const program = join(this.#home, "browser");
    const line = `HOME=${this.#home} exec nsenter ${this.#enter.join(" ")} "\${CHROMIUM:-chromium}" "$@"`;
    writeFileSync(program, `#!/bin/sh\n${line}\n`, { mode: 0o700 });
    // Chromium on Linux leaves such names to the system, and this one has no multicast DNS.
    const args = [`--host-resolver-rules=MAP ${new URL(address).hostname} ${this.near}`];
    return browse(this.test, address, { program, args });
  }
}
