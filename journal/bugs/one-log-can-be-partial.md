# One log can be partial

**Found by** a reader (a model) of the manual's limits. A cut export is mended. **The rows of a long absence are still missing.**

## An export that lost its end passed

**Cause.** An export that was cut at a line was, byte for byte, the export that the device would have made earlier.

**Fix.** Its first line counts the lines that follow, and `muster log` exits with 50 if there are fewer. Exports of earlier releases have no count, and are read as before.
A cut on purpose cannot be caught: whoever holds the device holds its key, and would count or sign again. Only another member's log shows what followed.

**Tests.** `an_export_that_has_lost_its_last_view_does_not_verify` and `an_export_that_is_cut_anywhere_is_noticed`.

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

**Left to try.** Jump first, and fetch the missed steps for the log afterwards, as a keeper does. The log would have to take a stretch that comes after its successor.

**Test.** `a_returner_s_log_has_the_changes_of_a_long_absence`, marked.
