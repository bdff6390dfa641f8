# A channel's gate sent back more than it was sent

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** 90,600 replayed bytes, from forged addresses, drew 162,200.

**Cause.** A knock at the gate is answered, and also returned, so that both ends learn of each other's call.

**Fix.** Returns to addresses that have not answered share one allowance: 16 at once, and then four a second. That is about
2 KB a second, as a link gives an unproven address.

**Test.** `a_recording_of_a_knock_at_a_channel_draws_no_more_bytes_than_it_has`.

**Cost.** While the allowance is used up, a caller is found by the ordinary knocks and not at once.

**Not taken.** Padding a knock to pay for both, which doubles the knocks that fill a radio after a blackout. Proving the address
first, which adds a round trip to every entry.
