# A false successor bore an id that its follower once knew

Area: merging. Status: fixed.

**Found by** the fault search: seed 100000091000569 broke `one_view`, in 0.7.0 too. **Mended.**

**How it showed.** Peer 2 chose views 4 and 5 of a branch, hung up, and joined a relative, which was then cut off. A thief with a leaver's disk offered the first branch, with a view 4 of its own making. Peer 2 took that on trust.

**Cause.** A branch that a device has come through must prove itself from where they parted. But only the next record said where that was, so a hang-up ended the rule.

**Fix.** When a record goes, the device saves the last view of that branch and of its ancestors, unless the branch that goes on lists them. That list took the place of the one for calls in which it had left guests.
It costs one synced write at a hang-up from a regroup, a closing's successor or a channel, and when a trial is given up. So it dealt those runs anew.

| Other way | Why not |
| --- | --- |
| Refuse only a first view that is no later than the remembered one | The thief then names a higher number |
| Keep the views in memory alone | `muster join` exits at a hang-up |
| Show each follower the branch from its first view | No id commits to its first view, so the thief would forge that too |
| End promise 1 at a hang-up | The device can know better |

**What stays.** A device that has never been in a branch, or has lost its disk, has only the word of whoever shows the way. So has one that is shown a card, or given a ticket. The threat model says so.
A branch that no longer has its chain from the remembered view needs a ticket, as an ancestor does.

**Test.** `a_thief_cannot_offer_a_branch_that_its_follower_has_hung_up`, with and without a restart. It first passed with no fix, since the lab's thieves spare whoever holds no view of their call.
The search's victim was exposed only by a trial that had lingered from before its hang-up. `expose_to_thieves` now does that on purpose, and the test was seen to fail.
