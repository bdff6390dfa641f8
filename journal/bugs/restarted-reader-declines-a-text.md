# A reader who has restarted declines a text that is its own

Area: messages. Status: open.

**Found by** a tester (a model), with real processes. Both ways are new with [the fix for old disks](leaver-on-an-old-disk-read-a-text.md), which expected this only of a minority that regroups.
The disks are intact. The count names the reader, and the text arrives if it is sent again.

| How it shows | Runs | Cause, by reading | What to try |
| --- | --- | --- | --- |
| After a blackout one of three stays dead. One writes while the other runs beside it, and they regroup: *0 of 2* | 5 of 5, also with five | `confirm_by` wants half of the seats besides its own, which a bare majority never has. And nobody is present in a call with no quorum | The author had heard this very life of the reader before it wrote, which is a proof with no clock |
| An author writes in a dead spot. A reader crashes, its call merges into another, and it restarts and follows unasked | 4 of 4 | Nobody is left in the old branch to prove its stay, and only a recovery's list is taken in their place | The winner has the loser's hang-ups |

With cuts in the place of the restarts, both texts arrive.

**No fix was built.** These were weighed, by reading, and each lets a leaver read.

| Option | How a leaver reads |
| --- | --- |
| A bare majority counts the reader itself | A leaver votes on its own hang-up. So of three, it and the dead one may have recorded that unseen by the author. On an old disk it then looks just like the intact reader |
| The author had heard this life of the reader before it wrote | The same leaver is heard too, and has had no seat since it hung up. This would do if starting a device counted as being back, which changes the promise |
| The winner of a merge is the loser's heir, [as a recovery is](recovery-proves-a-leavers-old-disk.md) | A recovery closes its branch, but a vote to merge can be withdrawn. The loser may record a hang-up after the view that the reader is shown, and the winner learns of it late or never |

The first case cannot be told from a leaver's while leavers vote. The second needs proof that the loser has ended, and that the winner has its whole book.

The search cannot see either, since [its checker excuses](../judging-the-faster-heal.md#the-checkers-by-sabotage) any reader who moves after a restart.

**Tests.** `a_bare_majority_that_regroups_after_a_blackout_gets_its_texts` and `a_reader_who_restarts_through_a_merge_gets_its_text`, in `crates/lab/tests/traps/notes/stays.rs`, are expected to fail.
