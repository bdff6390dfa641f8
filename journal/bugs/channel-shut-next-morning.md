# One who hung up out of range kept the channel shut

**Found by** a tester (a model), with real processes.

**How it showed.** Cy walked out of range, and all three stopped in good order. Next morning all waited, cut off, and an alert reached nobody.

**Cause.** Nobody had recorded Cy's leave, so he kept the record. Asking for the channel took that leave back, and nobody opens a channel beside a record. The others had left, and had nothing to close it with.

**Fix.** A leave is taken back only if somebody in touch stays in that call, or the person was on the air there within 30 s. Otherwise they look for the channel like anybody else.
The old call keeps its vote and signature meanwhile, and the search leads back to it if it still runs.

**Test.** `one_who_hung_up_out_of_range_does_not_keep_the_channel_shut` and `nor_do_three_who_each_hung_up_alone`, in `channels`.

**Cost.** None measured.

**What remains.** A device that *crashed* out of range has not hung up. It cannot tell that its call has ended from a split, so those beside it are told, and it takes a Regroup.
