# One sender had two standing alerts, and a roll call passed for ended

Area: messages. Status: partly fixed.

**Found by** a tester (a model), in the records of two random rounds with real processes.

**How it showed.** 1. A sender came back on an empty disk, and raised an alert before its last was given back. Both then stood on every screen. By reading, the old one's answers also kept the new one from going to more calls.
2. A caller called its roll again alone, and then joined an `unverified` call. Those who held the earlier one were shown it as ended, though it was not.

**Cause.** 1. A note takes the place only of those that it names. 2. Two places told a member that a note was over, and only one asked whether another had replaced it.

**Fix.** What a process has written itself replaces what it has to be given back. And one rule says when a member may be told that a note is over: it has been cancelled, or that member shows whatever stands in its place.

**Tests.** crates/lab/tests/traps/notes/replaced.rs. The first and the last were seen to fail, and the second guards the other side.

**Not mended.** If the sender restarts once more before the old one comes back, nothing shows which is the later. Both stand, and one cancel ends both.
