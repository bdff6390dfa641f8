# Notes forgot what they had shown or owed

Area: messages. Status: fixed.

**Found by** testers (models), from reading, and then shown with real processes. Each test below was seen to fail, but for the last.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| "4 of 4" became "3 of 4" after a crash | A receipt was counted at once, and saved 2 s later | It is counted once it is saved. Receipts gather for 50 ms, unless the last has come | `a_count_that_has_been_shown_outlasts_a_power_cut` |
| Of 1,152 texts in a split, 67 to 90 never came | Room was made from all that anybody else had | An author keeps what a seated or dropped member lacks, and is refused the 1,001st. Others keep up to 8,000 | `no_text_is_dropped_while_a_member_lacks_it_and_one_too_many_is_refused` |
| A restart put an alert back where it was raised | Positions were only in memory | Each holder saves the last with the alert | `an_alert_stays_where_its_sender_was_last_seen_though_its_reader_restarts` |
| [Two alerts of one sender](two-alerts-after-an-empty-disk.md) stood | After a restart nothing says which is the later | The sender signs one that names both | `two_alerts_that_nothing_puts_in_order_become_one_which_is_acknowledged_afresh` |
| A lost alert outlived its cancel, if its holder had restarted and lost a merge | Only an age or a view could show it to be older | What this process has cancelled follows what it is given back, as what it has raised already did | `a_cancel_ends_a_lost_alert_whose_holder_has_restarted_and_lost_a_merge` |
| The lines of roll calls pushed cancels out | They shared 1,000 places | Each kind has 1,000 | In `board/cancels.rs` |

**Why not end one of two alerts.** If that were the later, an acknowledgement of the earlier would silence it. The price is one more siren, and one more row in the log.

**Limits that stay.**

- A disk that fails holds up no count, which can then fall after a crash. Its person has been told of the disk.
- Holders cannot refuse another's text, so past 8,000 they drop the oldest. Its author still has it.
- A cancelled alert stands again if nobody in reach was told, or 1,000 later cancels have pushed the word out: its holder sees what it would if the sender still needed help. So does one that a disk had lost, if its sender restarts after the cancel as well. It is then on the sender's screen, to cancel again.
- Two roll calls of one caller can still stand after an old disk and a restart. One End ends both.
