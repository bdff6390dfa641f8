# A guest was left out of a merge, though its guide had vouched for it again

Area: merging. Status: fixed.

**Found by** `three_regroups_merge_though_one_has_expelled_the_dead`, on a new deal. The code from before failed 6 of 600 fresh seeds, so most deals of its 150 were red.

**How it showed.** Three calls merged at once. A guest of one was told that it needs a ticket, and stayed apart.

**Cause.** The winner's tickets closed just before the guest's request came. Its guide sent a voucher for the new ticket a second later. But an expulsion had meanwhile voided the guest's vote to go, and only under that vote did a new voucher reach the branch that was being tried.
That attempt ended. By the next one the tickets had closed again, and the guest had dropped its guide, whose word then counted no more.

**Fix.** A branch that is being tried always has the newest voucher of the person's own. Each new attempt had it already, so nobody is admitted who could not have been. A move still takes a vote.

**Test.** That test, which failed on its seed 103 without the fix. It holds on those 600. There is no directed test.

**Wrong guess.** That the cancel had made the guest unwelcome after its guide had judged who is left behind, so that nobody was asked about it. To judge that again each second changed nothing: it was welcome all along.

**Cost.** None.
