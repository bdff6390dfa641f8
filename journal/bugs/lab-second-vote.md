# Open: a speaker is silent while its verdict is put to the people again

Area: merging. Status: fixed.

**Found by** `stuck::newcomers_have_no_view`, on seed 3.

**How it showed.** Peers 1 and 4 missed 1.3 s of peer 3, which had a seat and a quorum.

**Cause.** Peer 3 gave the second yes of three to expelling peer 0 as it hung up. The other voter then crashed, which left no quorum without peer 0, so it kept
[the verdict](voted-out-beside-a-full-disk.md#a-restart-a-hang-up-or-a-newcomer-undid-the-decision) as a bar. The vote failed in the list of two that
followed. Back beside peer 0, it asked again, and its microphone was closed whenever that question lacked a majority: a newcomer made
two yeses too few, and took 1.2 s to answer. The checker excused a closed microphone only for a bar that some view holds.

**A failed try.** The checker was given an exception for this. Its reviewer found that looser than the brief: no view has removed the subject, and the
speaker could send to the rest by unicast. It was taken out.

**Fix.** None yet. To simply open the microphone will not do: the subject has the view's key, so it could open multicast until somebody answers.

**Test.** `newcomers_have_no_view` in `found`, marked. It had passed until a change of timing led its seed 3 here. The mark hides any other gap in that scenario.
