# A thief's promise of a seat kept people out, and refused their Regroup

Area: secrecy. Status: fixed.

**Found by** the fault search: seeds 97003195, 97009787, 120006283 and 120022565.

**How it showed.** In a frozen call, `regroup` answered that there was a quorum, and a member with an empty disk never came to the closing that needed it.

**Cause.** Any former member can answer that it has a quorum and will see to our seat. That word was meant to lapse after 4 s without a view, but:

- Its clock began again with each bout of knocks, so with each new ticket or request.
- An answer that was no longer believed still counted as a request taken, so the seeker was never told that it was cut off, and went on ignoring the others.
- It never lapsed if the liar claimed the seeker's own view.

**Fix.** One `Promise` lasts for as long as it is repeated and our view stays the same. Once it has lapsed, such an answer counts only as somebody in reach who cannot seat us.
At our own view it lapses after 8 s.

**Test.** `no_seat_after_a_heal` and `left_out_by_a_regroup` in `found`.

**Cost.** A real call that takes over 8 s to seat somebody makes them knock more widely, and tells them that they are cut off.
