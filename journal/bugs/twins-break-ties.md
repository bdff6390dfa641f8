# One card on two tablets forked an evenly split call

Area: membership. Status: fixed.

**Found by** the fourth tester of the core, with real processes.

**How it showed.** A channel of four split in half. A spare tablet with a card of the far half came on, passed for that member
restarted, and broke the tie. A second spare, or one empty disk, did the same in the other half. Both committed the same view
numbers with different lists, and never merged. In one form nobody was warned. The second release does the same.

**Cause.** [The argument for the quorum rule](../quorum-after-restarts.md#why-it-holds) takes a later life as proof that the
seated one has ended. A twin's has not. The model and the search have one life for each device at a time, so neither could see it.

**Fix.** A restarted member breaks a tie only if it was restored from the record of the life in its seat, since a home runs one
peer at a time. Any other says, with the flag that a signer of a closing uses, that it casts no vote. So a second release's peer
understands it. A record notes a seat that was not its own, or one more restart would make it so.

**Test.** `spare_tablets_on_both_sides_of_an_even_split_make_no_two_lists_of_one_number` and
`a_tablet_that_comes_back_beside_its_spare_breaks_no_tie_however_often_it_restarts` in `traps`.

**Cost.** A member with an empty disk, or one from before its seat, no longer thaws an exact tie. A call of two then closes
unasked, and so changes its id. A larger one with somebody missing is frozen until that member returns or its people regroup. The
lab's checker still counts such a member toward a quorum, and so reports that wait. A record has one more kind of item.

**What it broke.** A tester of the fix brought a spare to a healthy call of two. The other member took the spare's word that it had no vote for the seat's, and closed the call,
up to six times, and the wrong tablet often stayed. Now a call of two counts on the seated life for as long as that is heard, and a new seat voids such a word.
`in_a_call_of_two_the_later_tablet_stays_and_the_call_keeps_its_id` shows it. A member that is back within a second, with an empty disk, waits out that second.

Then the tester took the first tablet out of range while its spare came on. The call closed with the spare, the first tablet followed, and there it was the later comer. It now counts
its device's seat in the successor as one that it has lost: `a_lost_tablet_gives_way_to_the_spare_with_which_its_partner_has_closed_the_call`.

Two forms are left, both in a call of two. `both_spares_of_a_call_of_two_stay_if_they_come_on_together` is marked for the second, and the first needs the older program. If the partner runs the second release, a spare beside a running tablet left the call frozen or the spare stranded in two tries of five.
Spares for both members at once did not settle in three of five, where it had been one. The fix stays, since a fork is worse.

**Options that lost.** To let only the half with the first seat break ties is complete, but freezes or closes half of all plain restarts at a tie. A new flag did the same as
the fix, but an older peer would have waited for a vote that never came.

**Still open.** A copy of a running member's home holds that record too. Only giving up ties altogether would cover it, and then every restart in a call of two would be a closing,
and one restart beside one death would freeze a call of four. `a_copied_home_and_an_old_disk_make_no_two_lists_of_one_number` in `muster-node` is marked for it.
That was tried: the marked test then passes, and four of 331 `traps` fail, all of plain restarts. It was taken out, since it makes every ordinary crash at a tie pay for one misuse.
A twin that runs the second release breaks ties as before, and so does one that saved its spare's seat under that release.

**As of 0.5.0,** the tests that are called marked above pass with no mark.
