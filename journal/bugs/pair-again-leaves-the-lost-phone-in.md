# Pair again left a lost phone in the call

Area: organisation. Status: fixed.

**Found by** a tester (a model).

**How it showed.** Nobody scanned the new code. The lost phone went on reading texts, and was heard.

**Cause.** The old key was replaced only when a new code was used.

**Fix.** No code is drawn until the old key has gone, from memory first and then from the disk.

**Test.** `a_browser_that_is_put_out_stays_out_though_no_other_is_paired`, and "Pair again puts a phone out" in `handset.test.js`.

**Cost.** Pair again by mistake means scanning again.
