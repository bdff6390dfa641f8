# Notes were confirmed before that was true

Area: messages. Status: fixed.

**Found by.** Testers (models).

**How it showed.** A restart on a disk whose syncs failed had a text counted as saved. A crash in a sync left a text counted, with no event and no row in the log. `alert` exited with 0 if its peer ended first. An orderly exit lost a roll call's answers. In a peer's first second, `alert` gave the old, acknowledged one.

**Cause.** Every restored note counted as saved, told and just written. A command that was let go in silence took that for success. Marks waited 2 s, and the exit did not wait for them.

**Fix.** A note is saved only once a disk has said so. A text is saved as untold, and one that is found so is told with `again`. A waiting command is always answered. Answers are written at once, and the exit waits for the board.

**Test.** crates/node/tests/store/notes.rs; `a_command_does_not_succeed_because_its_peer_stops_before_the_disk_refuses` and the roll call's test in tests/commands/notes/kept.rs.

**Cost.** A second sync for each text. A crash between its event and that write repeats the event, with the same id.
