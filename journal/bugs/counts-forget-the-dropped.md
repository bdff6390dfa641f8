# Counts and roll calls forgot the dropped, and gave wrong ages

Area: messages. Status: fixed.

**Found by.** Testers (models).

**How it showed.** "10 of 10" hid somebody who had been away for 3 s. A merge, a restart or a hang-up took a missing person off a roll call, and a dropped recorder was put on it. A position kept the age that it was sent with, contact counted from when a loss was noticed, and an old text had no date. A clock that was set back kept an alert at its first place.

**Cause.** Each list was made from the present view, and each age was copied.

**Fix.** A note keeps its own roll, which only grows, and is saved with callsign, contact and place. Counts include the dropped by name, and a card offers them the text. Ages run by this device's clock, from the last moment that was sure.

**Test.** `a_roll_call_keeps_its_missing_through_a_hang_up_a_restart_a_regroup_and_a_second_call`, the checker's rule for rolls, and tests/commands/notes/kept.rs.

**Cost.** `of` stays above `got` while the call lists somebody as dropped. A recorder that was dropped before the caller started is listed, since a view does not say what it was.
