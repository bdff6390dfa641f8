# The form trusted the wrong copy

Area: log. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A cancel stood twice. A text stood after its answer. A `cp -r` moved rows by an hour. Links led to files that a full disk never took.

**Cause.** Whoever missed a second alert logged its cancel for the first. Any live copy outranked a recovered one. A file's date counted as a reading of the first clock. Recorders were compared only by their rows.

**Fix.** A cancel goes to the alert that a log shows to have replaced its own. A copy that is known to have waited ranks with a recovered one. A file's date sets no clock. The recorder with most on the disk is linked.

**Tests.** The last four of `ics309/merge/tests.rs`, seen to fail. The tester's scripts pass.

**Left.** Where neither recorder's files are in reach, the form still goes by the rows.
