# The log said untrue things

Area: log. Status: fixed.

**Found by** the review of the operating system's edge.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A guest named `Zed, [verified] Cat (C1)` put Cat among those who certified a view | Names were joined by commas as they were | A name that holds the log's punctuation, or a lookalike, is quoted, with brackets and quotes escaped. So are callsigns and calls' names | `a_guest_s_name_puts_nobody_into_an_audit` |
| A sleep of 10 s was logged as talk | On waking, queued frames came before the review that ends a stretch | A frame after a pause ends the stretch itself | `a_sleep_is_not_talk` |
| With the clock in 1970, earlier rows became `[revoked]` | Rows and notices were compared by time | They are compared by place in the log | `a_notice_marks_only_what_follows_it_whatever_the_clock_did` |

Quotes alone would not do: a name can hold a curly quote, which a reader takes for the closing one.

Comparing places had two traps. A new file repeats its notices after its first view, so lines of one time share a place.
And talk is written at its end, so a notice first ends its subject's stretch.

**Cost.** `Lee, Sam` is printed in quotes. JSON, and the table's `name` column, are unchanged.
