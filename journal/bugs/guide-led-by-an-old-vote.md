# A guide who regrouped took others along by an old vote

Area: merging. Status: fixed.

**Found by** the scenario of seed 44000017332, played with seed 2. It broke `minority`, and truly: somebody moved who had done nothing.

**How it showed.** A branch voted to merge, and the merge came to nothing. Its guide came back with an empty disk. Eight seconds after the vote the branch froze, and the guide regrouped. Another member followed at once, unasked.

**Cause.** A guide may say that further votes have taken it on, and is believed. It said so after leaving a branch that had *any* vote standing, wherever it went and why.

**Fix.** `consent::is_voted` decides both whether a peer may move by a vote and whether it may show others the way, and asks whether that vote leads to this very branch.
A further step counts as a closing only if the trail has it, where a first view with two seats used to do.

**Test.** `a_guide_who_has_come_back_and_regroups_takes_nobody_along_by_the_old_vote` in `traps`.

**Cost.** On 2,000 fresh seeds from 51000000000, this and [the other mend](regroup-outran-its-offer.md) took `minority` from 1 to 0. `time` stayed at 29 and `progress` at 1, with 1,035 and 1,037 Regroups.
