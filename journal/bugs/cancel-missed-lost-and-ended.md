# A cancel missed an alert that a disk had lost, or whose call had ended

Area: messages. Status: fixed.

**Found by** two testers (models), with real processes.

**How it showed.** A sender came back on an empty disk, and raised and cancelled an alert while the only holder of its first was away. The first then stood again, everywhere.
And an alert that had been acknowledged in a rung call stood at the other person for good, though its sender rang again and cancelled.

**Cause.** A cancel named only the alerts that its author held, and travelled only in their own calls. Nobody goes back to a rung call.

**Fix.** An author cancels an alert or a roll call that it is given back, if it is surely older than a cancel: by its age, or by the view whose key its author had.
And it puts the fact of a cancel into any call that seats somebody who lacks it.

**Tests.** `a_cancel_ends_an_earlier_alert_that_its_senders_disk_has_lost` and `a_cancel_reaches_a_holder_in_a_later_call` were seen to fail.
`a_cancel_on_an_old_disk_ends_no_later_alert` guards the other side.

**Cost.** A few bytes on each copy of an alert. The old alert can sound until its author has it back. If neither age nor view can tell, as when its holder has restarted and its branch has lost a merge, it stands, since it may be the later.
The order of views takes a device's lives to follow each other, which two running copies of one home do not.

**A first try hung.** It gave a standing note a new moment in each branch. A device that hangs up and joins again has two branches of one call for a moment, and they rewrote it without end. The search with roll calls showed that on two seeds of 183.
Now a moment is given once, by the branch that the person is in, and `a_cancel_after_a_recovery_ends_the_lost_alert_of_a_holder_who_has_restarted` shows that it outlasts a move.

The tester's script then showed that the sender still listed such a cancel as one that nobody had. It no longer does once a holder has said that it knows the fact.
