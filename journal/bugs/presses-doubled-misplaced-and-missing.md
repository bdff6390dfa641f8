# An urgent press stood twice, after its cancel, or not at all

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A listener restarted during a press, and the form had two | A heard press had no identity, and was only matched to an alert within 2 s | Its row names its first frame and its voice, which every listener shares |
| A press and a cancel in a dead spot: the others logged and announced the press 2 s after the cancel | A press whose alert has come waits 2 s for its frames, and the cancel did not | A cancel first tells of the presses that wait |
| The author's own log lacked a press of which no frame went out | It was logged with its first frame | It is logged as it is made, also if it is refused. The event still comes with the first frame |

**A wrong guess.** Telling of a press at its cancel seemed enough. The new test then logged it twice, as its last frames came just after the cancel.
Frames that come within the same 2 s now add no row.

**Tests.** Three in `records/alerts.rs`, each seen to fail.

**Cost.** An `urgent` row can have `frames`. In its author's log, and so on the form, a press now stands just before its alert.
