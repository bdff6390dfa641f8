# A late text was listed last, if the call had moved

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A sender's disk lost a text whose only holder was off. The call closed, and the sender wrote another. When the first came, it was listed after the second.

**Cause.** Texts of two lives are ordered by their moments. A moment was dropped when its text was passed on in another branch, and a text that was written with no key had none.

**Fix.** A moment travels with its call, and a branch's charter tells which call came first. A text that was written with no key gets the moment of the next key.
Where moments cannot tell, as after a merge, the dates count if the later is by the life that the view seats.

**Wrong guesses.** Sorting by age and date together failed, since a holder's restart loses the age. Sorting by branch alone failed, since the test's call was frozen while the second text was written.

**A regression.** At first the seated life was the latest whatever the dates said. But a frozen call seats a dead life for ever, and the fault search found texts that came in order and were turned round: seed 30000005000892.
Now the view under which a text comes is asked, and it only bears dates out. `texts_that_come_as_their_reader_follows_a_regroup_keep_their_order` shows it.

**Tests.** `an_old_disks_texts_keep_their_order_through_a_recovery` was seen to fail. `a_late_text_finds_its_place_through_a_recovery_though_its_sender_has_gone` sets the sender's clock back.
`a_late_text_finds_its_place_through_a_merge` has a branch that lost. Both were seen to fail.

**Cost.** 16 bytes on a copy that is given in another branch. Two texts keep the order of their coming if one is from a branch that lost a merge, and their author has restarted or gone since both, or set its clock back.
