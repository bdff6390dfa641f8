# Missed talk went untold, or was said again to the wrong people

Area: screens. Status: fixed.

**Found by** a tester (a model).

| How it showed | Cause | Fix | Test, in `outages.test.js` |
| --- | --- | --- | --- |
| Somebody who had joined after a drop was never told that the dropped member had missed their talk | Only a loss that this run had seen counted | An earlier one counts from the run's first view | "a newcomer is told" |
| After a press on all channels, `replay --say-again` repeated it only where nobody had missed it | It took the last of the copies | It prefers a copy that was missed | "a press on all channels" |

**Cost.** For 15 minutes a newcomer is told of all whom the list has as dropped, however long ago that was. If a press was missed on two channels, each takes a command.
