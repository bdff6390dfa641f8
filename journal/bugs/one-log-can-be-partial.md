# One log can be partial, and an audit cannot tell

**Found by** a reader (a model) of the manual's limits. **Still open.**

**How it shows.** An export whose end is left out passes `--verify`, which names the last view that it has. A device that returns after a long absence
catches up by a jump, and its log goes on with `present`.

**Why an audit cannot be mended.** An export that is cut at a view is, byte for byte, the export that the same device would have made at that view.
Whoever holds the device holds its key, so a signature of the whole would be made again. Only another member's log shows what followed.
A count of lines would catch a cut by accident, and was not built. Nor were signatures on the rows of texts.

**Why the jump was left.** To log the missed views, a returner would fetch and check every one of them, which is the cost that the jump removes. That was not tried.
The others' logs have those rows, and `ics309` lists no views.

**Tests.** `an_export_that_has_lost_its_last_view_does_not_verify` and `a_returner_s_log_has_the_changes_of_a_long_absence`, both marked.
