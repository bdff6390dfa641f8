# A cleared alert vanished again by itself

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A reader cleared the alert of a sender who had gone. It showed again at the sender's return, and vanished when that was lost once more. After 1,000 other notes it did not even show again.

**Cause.** The mark was never taken back, and a cleared alert counted as history.

**Fix.** A view that seats the sender takes the mark back. A standing note is kept among the 8,000, and if it must go it can be taken again.

**Test.** `a_cleared_alert_is_not_put_away_again_when_its_sender_is_lost_once_more`.

**Cost.** None.
