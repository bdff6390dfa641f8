// The terminal's screen, in tmux.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ENV, enrol, eventually, MUSTER, Peer } from "./rig.js";

/** Runs a peer in a terminal, which then says whether its settings are as before. @param {Peer} peer @param {string[]} args */
function inTerminal(peer, ...args) {
  /** @param {string[]} words */
  const tmux = (...words) =>
    String(
      execFileSync("tmux", ["-u", "-f", "/dev/null", "-S", join(peer.home, "tmux"), ...words], {
        env: ENV,
      }),
    );
  const script = `trap : INT; old=$(stty -g); "$@"; echo "status $?"
    [ "$old" = "$(stty -g)" ] && echo restored; read -r _`;
  const command = ["sh", "-c", script, "sh", MUSTER, ...peer.options(...args, "--no-page")];
  tmux("new-session", "-d", "-x", "80", "-y", "24", ...command);
  peer.test.after(() => tmux("kill-server"));
  let screen = "";
  return {
    /** @param {string[]} keys */
    type: (...keys) => tmux("send-keys", ...keys),
    modes: () => tmux("display", "-p", "alternate #{alternate_on}, cursor #{cursor_flag}").trim(),
    /** @param {RegExp} pattern */
    async shows(pattern) {
      const found = await eventually(String(pattern), () => {
        screen = tmux("capture-pane", "-p", "-J");
        return pattern.exec(screen);
      }).catch(() => assert.fail(`no ${pattern} in:\n${screen}`));
      return found;
    },
  };
}

test("the terminal shows the call, takes its keys, and is restored by Ctrl-C", async (t) => {
  const ana = new Peer(t, "Ana");
  const terminal = inTerminal(ana, "call", "--ask");
  const [ticket] = await terminal.shows(/muster8\w+/);
  assert.equal(ticket, ana.ask("invite").ticket);
  await terminal.shows(/No microphone/);
  assert.equal(terminal.modes(), "alternate 1, cursor 0");

  const ben = await new Peer(t, "Ben").start("join", ticket, "--audio=synthetic");
  await terminal.shows(/Let Ben#\w+ into Ana's call\? .* y1: yes/);
  terminal.type("Y", "1");
  await terminal.shows(/Listening only\. 2 in the call/);
  await ben.seated();
  terminal.type("s");
  await terminal.shows(new RegExp(ben.ask("status").calls[0].safety_codes[0].code));
  terminal.type("q", "Down", "Down", "x");
  await terminal.shows(/expel Ben for good\?/);
  terminal.type("y");
  await terminal.shows(/A call of two cannot expel/);

  ben.child?.kill("SIGKILL");
  await terminal.shows(/Cut off: 1 of 2\. Nobody can hear you/);
  terminal.type("r", "y");
  await terminal.shows(/Alone in the call/);
  terminal.type("C-c");
  await terminal.shows(/status 0\s+restored/);
  assert.equal(terminal.modes(), "alternate 0, cursor 1");
});

test("holding Space talks, and letting go stops", async (t) => {
  const ana = new Peer(t, "Ana");
  const terminal = inTerminal(ana, "call");
  await terminal.shows(/Alone/);
  const ben = await ana.admit("Ben", "--audio=synthetic");
  // The page is only the microphone here.
  await ana.page();
  await terminal.shows(/Hold to talk\. Muted/);
  const repeating = setInterval(() => terminal.type("Space"), 50);
  await terminal.shows(/Talking\. Heard by 1 of 1/).finally(() => clearInterval(repeating));
  await terminal.shows(/Hold to talk\. Muted/);
  terminal.type("o");
  await terminal.shows(/Open microphone\. Heard by 1 of 1/);
  terminal.type("u");
  await terminal.shows(/Make an urgent press on Ana's call\?/);
  terminal.type("y");
  await terminal.shows(/Urgent\. Heard by 1 of 1[\s\S]*u: end the urgent press/);
  await sleep(1100);
  terminal.type("u");
  await terminal.shows(/Hold to talk\. Muted/);
  terminal.type("u", "y", "u", "y");
  await sleep(1500);
  await terminal.shows(/u: end the urgent press/);
  terminal.type("u");
  await terminal.shows(/Hold to talk\. Muted/);
  const press = spawn(MUSTER, ["talk", "--urgent", `--home=${ben.home}`]);
  await terminal.shows(/URGENT: Ben[\s\S]*urgent \| Ben/).finally(() => press.kill());
  terminal.type("h", "y");
  await terminal.shows(/status 0\s+restored/);
});

test("a terminal that is left out of a frozen call says so, and regroups", async (t) => {
  const ben = await new Peer(t, "Ben").start("call");
  const ana = await ben.admit("Ana");
  const lost = [await ben.admit("Cy", "--audio=none"), await ben.admit("Di", "--audio=none")];
  await eventually("a call of four", () => ana.ask("status").calls[0].members.length === 4);
  for (const peer of [ana, ...lost]) peer.child?.kill("SIGKILL");
  await eventually("it is frozen", () => ben.ask("status").calls[0].phase === "cut_off");

  const terminal = inTerminal(ana, "join");
  await terminal.shows(/Somebody in reach cannot talk with you[\s\S]*r: regroup/);
  terminal.type("r", "y");
  await terminal.shows(/Alone in the call/);
  await eventually("it is offered", () => ben.ask("status").calls[0].regroup_offer);
  ben.ask("regroup");
  await terminal.shows(/2 in the call/);
});

test("a terminal that is up opens a channel, rings, and answers", async (t) => {
  const [ana, ben] = enrol(t, "Ana Silva,A-1,MED-1", "Ben Okafor,B-2,MED-1");
  await ben.start("up", "--audio=synthetic");
  const terminal = inTerminal(ana, "up", `--via=${ben.ask("status").listen}`);
  await terminal.shows(/1 MED-1: No call yet[\s\S]*Standing by/);
  terminal.type("c");
  await terminal.shows(/Callsign or whole name/);
  terminal.type("ben okafor", "Enter");
  await terminal.shows(/Ringing Ben Okafor \(B-2\)/);
  ben.ask("decline");
  await terminal.shows(/Ben Okafor \(B-2\) declined/);

  terminal.type("1", "y");
  await terminal.shows(/2 in the call/);
  spawn(MUSTER, ["ring", "A-1", `--home=${ben.home}`]);
  await terminal.shows(/Ben Okafor \(B-2\) is ringing[\s\S]*a2: answer {3}d2: decline/);
  terminal.type("d", "1");
  await terminal.shows(/d1 has answered nothing/);
  terminal.type("a", "2");
  await eventually("both are in", () => ben.ask("status").calls[1]?.members.length === 2);
  ben.ask("leave");
  await terminal.shows(/The other person hung up/);
  terminal.type("h");
  const [, keys = ""] = await terminal.shows(/Leave MED-1\? +(y\d+): yes/);
  terminal.type(keys);
  await terminal.shows(/1 MED-1: Not joined/);
  terminal.type("C-c");
  await terminal.shows(/status 0\s+restored/);
});

test("a refusal outlasts the screen", async (t) => {
  const ana = await new Peer(t, "Ana").start("call");
  const { ticket } = ana.ask("invite");
  ana.ask("invite", "--cancel");
  const terminal = inTerminal(new Peer(t, "Ben"), "join", ticket);
  await terminal.shows(/the ticket has been cancelled.*\s+status 11\s+restored/);
});
