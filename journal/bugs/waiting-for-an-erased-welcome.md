# An entrant waited 3 s for a Welcome that all had erased

Area: membership. Status: fixed.

**Found by** `too_many_half_on_one_radio` in `found`, on about one seed of eight.

**How it showed.** A join took over 10 s, the last three on a radio with room.

**Cause.** The entrant's download came after 6.5 s, and keyings are kept for 5. Where the air has been short, a member waits 3 s for a keying before it asks for a new seat.

**Fix.** A newcomer whose first download has outlasted a keying waits only 150 ms, and its round trips.

**Test.** That scenario's seed 7: 10.2 s without the fix, and 7.6 with it. There is no directed test.

**Cost.** A needless view, if somebody did still have the Welcome and was slow.

**Wrong guess.** That such an entrant has no view. It trusts its ticket's, so two earlier forms of the fix never acted. Why its fetches went unanswered for so long is not traced.
