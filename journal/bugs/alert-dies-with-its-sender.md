# An alert reached nobody new once its sender was lost

Area: messages. Status: fixed.

**Found by.** A tester (a model), on the page. The manual had part of it as a limit.

**How it showed.** Cy was paused for 3 s, and Dee raised an alert and was lost. Cy came back beside three members who held it, and was never shown it. Nor was a newcomer, or a member with an empty disk.

**Cause.** Only its author gave a note to anybody whom it did not name.

**Fix.** Every holder answers for the next member of the ring who may lack an alert, and looks past one who cannot take it or pass it on. A holder that has been away first gives it to a named reader, who would know of a cancel. Without that, a returner would alarm newcomers with an alert that had been cancelled meanwhile.

Letting a cleared alert stop there was considered. It leaves a gap in the ring that the member before cannot see.

**Test.** `a_lost_senders_alert_reaches_a_returner_a_newcomer_and_an_empty_disk`, in crates/lab/tests/traps/notes/lost.rs. The checker now demands it of every run.

**Cost.** One or two more copies of each standing alert for each returner. The alert of a device that never comes back goes to every newcomer until that device is expelled or revoked. The wire changed. With the other mends of notes, and whatever else landed in those minutes, the air in scenarios/radio/alerts.toml went from 32.4% to 33.4% over 8 seeds. Of 1,000 searched seeds, 18 failed before and 16 after, and the wait to be on the air rose from 3.6 to 3.9 s at p99.
