# Somebody who had hung up was on every roll call as missing

Area: messages. Status: fixed.

**Found by** a tester (a model), in the record of a random round with real processes. It took a regroup there, but a dead spot or a crash is enough.

**How it showed.** One member was away. Another hung up, and a blackout closed the call. When the first came back, everybody's roll calls listed the leaver as missing, for good.

**Cause.** A successor lists no leavers. A mover reported as left behind whoever was on its old list and not on the new one, though the new one was the better informed.

**Fix.** A list that the new branch stems from, at that view or a later one, leaves nobody behind. Nor does what a regroup has only inherited from such a list.

**Test.** `a_returner_does_not_report_as_missing_somebody_who_hung_up_before_a_recovery` was seen to fail. It also checks that somebody who crashed stays missing.

**Cost.** None. A roll call that stood while its caller was away keeps such a name as missing, until it is ended.
