# A ticket from the loser of a merge led nowhere

Area: merging. Status: fixed.

**Found by** the review of closings, regroups and merges.

**How it showed.** Somebody who was invited to a successor, and came after it had merged back, was told for ever that nobody answers.

**Cause.** A call answers at its ancestors' gates. The loser is no ancestor of the winner.

**Fix.** A member notes the relatives of which it has had a record, and answers at the gates of the last few. The newcomer is led on as from an ancestor.
A successor hands out an inherited ticket if it has one, which the winner admits unless it has cancelled it. Any other is refused at once as cancelled. For a mover
to vouch for its holder would have undone the winner's expulsions.

**Test.** `a_ticket_of_a_successor_still_admits_after_the_merge` in `traps`.

**Cost.** A record has one new kind of item, which earlier programs cannot read. A knock costs up to four more hashes.

**Two more cases,** found by testers with real processes. Card holders kept no loser's gate. And a call that regrouped and then merged lost the gate of the call
that it had regrouped from (storm 60301). Every move now hands on all the old call's gates, of which a member keeps four besides its ancestors'. The tests are
`a_ticket_from_the_loser_of_a_merge_leads_to_the_winner` in `channels` and `a_ticket_still_admits_after_its_call_has_regrouped_and_then_merged` in `traps`. The storm itself was not played again.
