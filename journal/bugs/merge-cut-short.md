# A brief heal made a parting permanent

Area: merging. Status: fixed.

**Found by** the review of closings, regroups and merges.

**How it showed.** A mover got its seat in the original, and the link went again. At the next heal it was told to ask for a ticket. Or the original,
now a call of two, stayed frozen for good.

**Cause.** A trial that is given up signed a leave, which was delivered at the next heal and turned "dropped" into "left". Only the dropped return on their own
signature. And if the trial was the life that had just regrouped away, it was closed with no leave at all, and took its vote with it.

**Fix.** A trial that is given up without a quorum *withdraws*: it is silent, asks for no seat and keeps its vote, but signs nothing. If the call drops it, it ends.
If the link comes back, the merge takes it up again, and only after 5 s without that does it sign. A retired call that has been tried again keeps its vote, and goes the same way.
A trial that was given up twice used to stay for ever, and is now ended too.

A new act that gives up a seat and keeps the right to return would have done as well, but changes what views hash.

**Tests.** `traps`: `a_merge_that_a_brief_heal_cuts_short_is_finished_at_the_next` and `a_mover_that_is_cut_off_on_its_way_back_keeps_its_vote_in_the_call_that_it_had_left`.

**Cost.** A silent seat for up to 5 s after a heal. A restart in between signs the leave as before.
