# A dead spot refused every text after the 39th

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** However slowly they came, they failed with *too many texts in a row*. 1,000 may wait.

**Cause.** Texts that nobody has count against the burst, so that they cannot pile up behind a thin link. That took no account of readers who are out of reach.

**Fix.** Only a text that waits for a reader who was present at its writing counts.

**Test.** `a_dead_spot_refuses_no_text_that_keeps_to_the_rate`.

**Cost.** None.
