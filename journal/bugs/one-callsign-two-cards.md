# One callsign meant two cards in the plan

Area: organisation. Status: fixed.

**Found by** models: one who followed the manual as a newcomer, and one who read the page's code.

**How it showed.** A walk-in turned a card down, and was vouched for again. Their callsign was refused as their own twin, and the first card stayed in the plan and in its counts.
And `muster plan` listed a person as revoked who had long had a replacement.

**Cause.** Each new code has a new key, and each replacement too. The plan goes by device, and people by callsign.

**Fix.** To vouch for the same name and callsign again revokes the earlier walk-in's card, and says so. The callsign then means the new one. `muster plan` lists no callsign as revoked once the office's notice is held, or it has been given again.

Keeping the walk-in's key for the next code was the other choice. But the next person at that device would have had the first one's channels.

**Tests.** `a_walk_in_who_is_vouched_for_again_takes_the_place_of_their_first_card`, `a_callsign_is_not_listed_as_revoked_once_it_may_mean_a_replacement`.

**Cost.** None in speed. A walk-in who never agrees, and does not come back under that callsign, is counted until a deputy revokes them or closes the period.

**What stays.** A deputy cannot name an office's replacement card until it has a new card itself, and the refusal now says so. Its kit could list each person's next key.
But a notice does not say whether a replacement was made, so a dismissed person could be assigned, and would keep every count from being complete.
