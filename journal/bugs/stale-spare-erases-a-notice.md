# A stale spare erases a notice

Area: storage. Status: fixed.

**Found by** a tester (a model), with real processes, on `c31a6682`. It is new with [the spares outside `calls/`](bar-lost-with-old-disks.md).

**How it shows.** A home is upgraded, and takes two notices. Its backup of 0.8.0 is unpacked over it, and that release takes a notice about a thief. After a second upgrade the notice is gone, and the thief is seated and reads a text.

**Cause.** The spare of 0.9.0 stayed beside `calls/`. The longer copy of a list wins, though the shorter is no prefix of it. Bans and deeds use the same code.

**Fix.** If the longer copy lacks something that the other has, the list is the spare followed by the rest of the other, and both are written again. The rule is in the one reader, so it covers all three lists.

A plain union would not do for bars, where order counts and a bar can be repeated after its lift. Nor would a test for a prefix. If only the spare took the joined list, the next read would join them again, and an old lift would come after a new bar. So the test is for a subsequence.

**What is left.** Hang-ups are condensed away, so a shorter copy that differs only by those counts as old. And a bar made under the backup is taken for one that the spare already has, if the spare's own history barred that device and lifted it again.

**Tests.** `a_notice_that_the_last_release_took_outlasts_a_longer_spare`, which was marked as failing, and `copies_that_have_gone_different_ways_are_joined_once`.

**Cost.** Each read of a list encodes its items again.
