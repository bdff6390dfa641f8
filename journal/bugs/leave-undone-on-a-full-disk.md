# A confirmed `leave` was undone by a restart

Area: storage. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** With a full disk and the others out of reach, `leave MED` gave status 0. The next `up` took a seat there again.

**Cause.** A leave that nobody has recorded lives in the call's record, whose failed writes the receipt did not cover.

**Fix.** `leave` fails with 23 while that record cannot be written.

**Test.** `a_leave_that_neither_the_members_nor_the_disk_have_taken_fails`.

**Cost.** None.

**Undone.** `up` also hung up the saved call of any channel in `left-channels`. But a ticket or a plain `join` leads back without
clearing that list, so a crash then cost the channel, as the tester who tried to break it found
(`up_goes_back_to_a_channel_that_was_left_and_then_joined_by_itself`).

The next tester found the same with a signal, whose exit gave 0. It now gives 23
(`a_signal_s_hang_up_that_neither_the_members_nor_the_disk_have_taken_fails`).
