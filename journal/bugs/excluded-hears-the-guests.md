# Whom a deputy had excluded heard the guests

Area: secrecy. Status: fixed.

**Found by** the developers (models) of deputies, and left as a stated limit.

**How it showed.** In a call of a deputy, a revoked tablet that did not hang up and three guests, the tablet heard the guests for good. No majority knew, so it was never dropped.

**Cause.** Guests hold no plan.

**Fix.** [Card holders tell them](../out-is-out.md#guests). That entry has what stays.

**Tests.** `guests_keep_their_sound_from_the_excluded_and_help_to_drop_it`. `guests_talk_again_to_whoever_is_moved_back` guards the way back.

**Cost.** A message and its answer for each guest, from up to five card holders, whenever their list changes.
