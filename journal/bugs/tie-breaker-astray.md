# A tie-breaker went to the wrong member

Area: membership. Status: fixed.

**Found by** the fault search.

**How it showed.** Half of a list held its seats, and a restarted member was in reach. The view took over 2 s.

**Cause.** A restarted member has links only to those who have answered its knocks. It offered its vote
to its own best candidate, while another was campaigning, whom it knew only from the bulletin.

**Fix.** It offers itself to whoever is campaigning, and knocks there if it has never heard that member.

**Test.** `tie_breaker_astray` in `found`. It costs a knock every 300 ms until that is answered.
