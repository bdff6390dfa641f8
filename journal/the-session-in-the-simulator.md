# The session in the simulator

Area: testing. Status: decided.

**The problem.** The lab drove `Peer` through an imitation of the session. What the program does above the peer was played only by tests with real processes:
it gives up a join, lingers at a hang-up, rests a channel, and works out all that a screen says. The search could not find an untrue screen.

**Decided.**

- The session does no I/O. The log, the sound devices, the screens and the host are crates of their own, which it asks through its `ports`. Its `clippy.toml` forbids the clock, files and threads.
- It knows a call by its `Origin`, from join to hang-up. It used to key its tables by the branch's id, and to move them at each regroup and merge.
- The lab's people join, stand by and hang up through it. They still regroup, vote, expel, invite and write notes on the peer directly, because the lab's director decides those from what no person knows.
- Its timers ride on wakes that the peer has anyway. A wake of its own would change the order of events in every run, and no old figure could be compared.

**What it changed.** Of 103 runs (100 seeds with notes and up to 12 peers, and three scenarios), 85 kept their traffic byte for byte. The rest differ where the imitation was not the program:
a hang-up waits for its notes, a channel rests for the session's time, the successor of a call that was hung up is left, sightings for a roll call are saved, and a person's alerts are united.

**Screens are off by default** (`--screens`, or `screens = true`). A person who watches one has the program's sound, so speakers send recaps and [radio checks](the-radio-check.md),
and a look at each screen costs processor time. With them on, no run could be compared with an earlier release's.

**It costs processor time, above all in a crowd.** In one run of each, on a busy machine and with the same frames played, `two_camps` took 38.5 s against 36.2, and `busload` 163 s against 102.
Unread reports are no longer made, and reviews are spaced by the size of the call. What remains in a crowd was not profiled.

**Not done.** Only three command tests have moved here (`traps/sessions.rs`). Most others check the words or exit status of a command, or need people who vote and regroup through the session.

**A lead.** An early build broke `secrecy` once with screens, on seed 2,000,000,077. Just after a move, a talker sealed three frames in the branch that it had left, whose view seated somebody whom it knew to be barred.
That was not traced. Later builds play that seed differently and hold, as they do on some 1,500 other seeds.
