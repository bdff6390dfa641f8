# A crash lost a talk in progress from the log

Area: log. Status: fixed.

**Found by** the trial of a deployment.

**How it showed.** A device was killed after hearing 25 s of talk. Its log had none of it, where the manual said that 5 s are lost.

**Cause.** Talk was written when it ended, or after 60 s.

**Fix.** The talk that goes on is kept in `log/talking`, which is replaced whole, after the log proper has been synced.
It is up to 1 s old when the writer gets it, and is saved within 3 s more. The reader adds it, and the next peer moves it
into the log. A stretch is known by its call, speaker and start, so one that is in both places counts once.

**Options that were dropped.** A line every 3 s is 5 MB a day for one gateway, and would push the audit out of the 16 MB.
Provisional lines at the end of the newest file need no recovery, but rewriting them in place can lose them all in a power cut.

**Test.** `talk_that_goes_on_survives_a_crash_and_is_counted_once`.

**Cost.** Two small syncs every 3 s while anybody talks, and lines are synced within 3 s and not 5.
