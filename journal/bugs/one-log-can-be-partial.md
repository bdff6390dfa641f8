# One log can be partial

Area: log. Status: open.

**Found by** a reader (a model) of the manual's limits. Both are mended, but for the cases at the end.

## An export that lost its end passed

**Cause.** An export that was cut at a line was, byte for byte, the export that the device would have made earlier.

**Fix.** Its first line counts the lines that follow, and `muster log` exits with 50 if there are fewer. Exports of earlier releases have no count, and are read as before.
A cut on purpose cannot be caught: whoever holds the device holds its key, and would count or sign again. Only another member's log shows what followed.

A tester (a model) found that `log CUT --export` counted anew, and so printed a copy that passed. An export now counts a line more for each damage in its source.

**Tests.** `a_cut_export_is_not_made_whole_by_exporting_it`, `an_export_that_has_lost_its_last_view_does_not_verify` and `an_export_that_is_cut_anywhere_is_noticed`.

**Cost.** None. **Not tried:** signatures on the rows of texts and talk, which no audit claims to cover.

## A returner has no rows for a long absence

**Cause.** It catches up by a jump, and its log goes on with `present`. The others' logs have the rows, and `ics309` lists no views.

**What failed.** Two changes of `History::leg`:

1. No jump if the whole way fits one answer. The test's 50 views do not, so it still failed.
2. No jump at all. The test passed, and of 600 seeds of the search 9 failed, against 10. But a long split then breaks promise 5, so it was undone.

| Simulated | With jumps | Without |
| --- | --- | --- |
| Sixty on uplinks of 1 Mbit/s split 33/27 for 93 s, while the 33 make 320 changes: runs that break `time` | 0 of 4 | 4 of 4 |
| The same, longest wait to be on the air | 2.4 s | 6.5 s |
| Two miss 800 views (`traps/chains.rs`): merge, and their gap | 238 ms, 40 ms | 458 ms, 40 ms |
| The same with 3,600 views | 844 ms, 60 ms | 1,854 ms, 240 ms |

In the run that was looked at, a new key took 4.8 s.

**Fix.** It jumps first. From 2 s later, or 30 s if room has been short, it fetches the pages that it lacks, as a keeper does, and the log takes their views as `late` rows, once their votes are checked.
The step to the view that it had jumped to joins the two stretches. In a call of over 12, on a radio or behind a cap, a page has 8 steps and all who ask share one turn.
Elsewhere, somebody who hangs up at once stays up to 1 s for them. After a restart, the gaps in the archive tell what is owed.

**Tests.** `a_returner_s_log_has_the_changes_of_a_long_absence`, which was marked, `a_side_that_has_jumped_fetches_the_steps_afterwards_and_nobody_hears_a_gap` and `so_does_one_that_restarts_before_it_has_them`.

A first version never asked while room had lately been short. On a radio or a thin uplink that was for good, since the heal itself makes a queue.

**Cost.** Each returner downloads all that it missed. A leaver is given pages too, of views that it could already fetch.

On 600 seeds from 3633907804, 15 failed with the first version, against 13 on a build that lacked some other changes too. None broke safety.
Seeds 3633907953 and 3633908484 got gaps of 640 and 520 ms from it, which were not traced. They pass on a later build, which shows nothing.

**Still open.** The rows stay missing if the returner hangs up, or its call moves, before the pages have come, or if nobody has kept them. Since [0.8.0](../log-of-facts.md) a leaver of a call of up to 128 on good links stays for them. `and_so_does_one_on_a_shared_radio` is marked.

**A wrong guess.** At first the size of the call was left out, since a leaver is only one asker. `eight_camps`, whose 256 are all on radios, should then have played as before, and did not: it had gaps of 600 ms behind a queue of control.
So somebody there took its links for good. Who, and why, was not traced. With that one change taken back the run was the same as in 0.7.0, frame for frame, and with another suspect taken back it was not.
Crowds now keep the old rule. That takes away new traffic, and mends no old fault: `eight_camps` still holds by luck. Cut to 9 s, with churn until 8 s, it leaves peer 57 deaf for 19 s, in 0.7.0 too. That is not traced either.
