# A confirmed `leave` was undone by a restart

**Found by** the tester of the operator's tools.

**How it showed.** With a full disk and the others out of reach, `leave MED` gave status 0. The next `up` took a seat there again.

**Cause.** A leave that nobody has recorded lives in the call's record, whose failed writes the receipt did not cover. And `up`
went back to saved calls without reading the list of channels left.

**Fix.** `leave` fails with 23 while that record cannot be written, and `up` hangs up the saved call of a channel that was left.

**Test.** `a_leave_that_neither_the_members_nor_the_disk_have_taken_fails`,
`up_does_not_go_back_to_the_saved_call_of_a_channel_that_was_left`.

**Cost.** None.
