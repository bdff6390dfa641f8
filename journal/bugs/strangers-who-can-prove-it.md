# A successor ignored its original, and a ticket for it

Area: merging. Status: fixed.

**Found by** the review of merges, and the fault search.

**How it showed.** Once the original's people had turned over and its tickets were cancelled, a successor never merged back, and
nobody was told. If both had changed address, `join TICKET` returned and did nothing.

**Cause.** An answer from another call counted only if its sender was listed, or held an open ticket. But an ancestor must prove itself by its chain
anyway, and a closing by its trail. The ticket's addresses were never knocked at.

**Fix.** A stranger's answer leads where a proof does, and nowhere else: it is never put to the person as a successor to follow. The
scouts knock at the given ticket's addresses in turn with the others.

**Tests.** `traps`: `a_successor_merges_with_an_original_whose_people_and_tickets_are_all_new` and `a_ticket_shows_a_successor_where_the_original_has_moved`.
`found`: `stranger_relative`.

**Cost.** Any former member can now make a successor try it as the original, and fail, and the person is asked once for a ticket. Before, it took one who was still listed.
