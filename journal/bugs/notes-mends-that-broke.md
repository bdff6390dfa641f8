# The first mends of notes broke five things, and missed two

Area: messages. Status: fixed.

**Found by.** A tester (a model), who was given those mends to break.

**How it showed.** 

1. What an expelled device wrote afterwards reached everybody, through a companion.
2. Members passed an alert to somebody whom only its author shut out.
3. An old disk raised a cancelled alert in another channel.
4. An old urgent press alarmed an unrelated call, with a new date.
5. A cancel missed the other end of a rung call that was over.
6. An old acknowledgement kept a new alert from spreading.
7. An upgrade took the missing off a standing roll call.

**Cause.** It was wrongly taken that a device with no seat writes no more (1). A holder knew only its own bars (2). An alert's copy in another call was a new note, tied to nothing (3 to 6). An old note had no roll (7).

**Fix.** Only a member that saw the bar come, in a seat that it still has, passes on such an author's notes. An author names the seated whom it shuts out with each copy of its alert. A copy bears the first one's date and salt, and a cancel of any ends all. Only the latest alert spreads, and not if it was delivered in a call that ended before this run. An old roll is filled from its readers, though somebody whom no view names any more is listed only by device.

**Test.** `what_the_expelled_write_to_a_companion_reaches_nobody_else`, `nobody_passes_an_alert_to_somebody_whom_only_its_author_shuts_out`, `a_cancelled_alert_that_an_old_disk_has_taken_elsewhere_ends_there_once_it_meets_the_cancel`, `an_alert_that_was_delivered_before_a_hang_up_and_a_restart_alarms_no_new_call`, `a_cancel_on_a_channel_ends_the_same_alert_in_a_rung_call_that_is_over`, `an_old_acknowledgement_holds_back_no_new_alert_and_a_copy_keeps_its_date` and `a_roll_call_of_format_5_keeps_its_missing`.

**Cost.** An old disk still spreads its alert until it meets somebody who has the cancel, since it cannot know better. An alert is given again to all when somebody whom its author shuts out is seated. Once the author has gone, the holders' own bars decide.
