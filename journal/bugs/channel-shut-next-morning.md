# One who hung up out of range kept the channel shut

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Cy walked out of range, and all three stopped in good order. Next morning all waited, cut off, and an alert reached nobody.

**Cause.** Nobody had recorded Cy's leave, so he kept the record. Asking for the channel took that leave back, and nobody opens a channel beside a record. The others had left, and had nothing to close it with.

**Fix.** A leave is taken back only if somebody in touch stays in that call, or the person was on the air there within 30 s. Otherwise they look for the channel like anybody else.
The old call keeps its vote and signature meanwhile, and the search leads back to it if it still runs.

**What failed.** That alone broke promise 4, as a tester (a model) showed: the two of a 3/2 split restarted in good order, opened a call and admitted a newcomer. So nobody opens one beside such a device until
most of its last list are in reach and in no call. Until then they are told that the call is cut off. `a_minority_that_hangs_up_and_asks_again_opens_no_call` holds that.

**Test.** `one_who_hung_up_out_of_range_does_not_keep_the_channel_shut` and `nor_do_three_who_each_hung_up_alone`, in `channels`.

**Cost.** One more flag in an answer at the channel's gate.

**What remains.** If most of that list never come, no design can tell the morning from a split, and it takes one `regroup` or `--open`.
A device that *crashed* out of range has not hung up. It cannot tell that its call has ended from a split, so those beside it are told, and it takes a Regroup.
