# The form trusted clocks that it had not checked

Area: log. Status: fixed.

**Found by** testers (models). The first was a lead from reading, which another then showed with real processes, as it did the rest.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A text that was recovered after a blackout fell off the form of its hour | It was dated by its author's clock, with no remark | That clock is corrected by the author's nearest notes, or by its own log. It is never later than its recovery. If neither tells, a remark names the time |
| The form did not say that a log had lost rows of the period | The loss was compared with the period by that log's own clock | It is corrected first. By an unchecked clock, every loss is remarked on |
| Another team's rows stood out of order, after the first log's clock was set | Wall times were sorted among places on the time line | They are merged in by the times that the form shows |

**Tests.** The last three of `ics309/merge/tests.rs`, from `a_recovered_text_is_dated_by_its_author_s_corrected_clock_or_else_remarked_on` on.

**Cost.** A recovered row of the device's own note has `own`. If all of an author's nearest notes had waited on their way, a recovered one is dated too late.
