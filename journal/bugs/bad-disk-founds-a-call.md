# A disk that could not save founded a call, or froze one

Area: membership. Status: fixed.

**Found by** two testers (models), with real processes, as three faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The device whose turn it was opened a channel on a full disk, and four with sound disks waited beside that call for good | One who waits for a channel tried no write | It does, and lets its turn pass unless that has succeeded |
| A Regroup on a full disk exited with 0, and left its person alone | A frozen call writes little, and a record has room to spare | A write is tried when a call freezes, and again at the command, which waits for it before it founds a call |
| Two newcomers whose syncs failed or hung froze a call of two | The trial was not synced, and one that had not ended counted as passed | It is synced. Until it ends its peer says so, and counts as a full disk wherever a seat could take the quorum |

A tester then found two gaps in these fixes. A disk could fill after its trial, so each opening now has a fresh one. And `--open` or a Regroup on the screen said nothing when the trial failed.

The first fix alone moves the fault: the full disk may then be the first to join the call of one, and freeze that. It now goes last there, as it does after a regroup.

**Not built.** Staying in the old call until the new one is saved needs no trial, but puts two syncs before every Regroup's offer.

**Test.** `nor_does_a_disk_that_is_full_or_hangs_whoever_has_it` in `channels`, and `disks` in `stuck`.

**Cost.** A newcomer's first save may wait behind one more sync, and so does a Regroup that founds a call. A full disk waits 1.5 s to join a call of one.

**What remains.** If nobody else comes in that time it is seated, so that the two can talk, and their call is frozen until the disk has room or the other regroups.
