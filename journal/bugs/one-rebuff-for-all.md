# Merges that rested too long, or not at all

Area: merging. Status: fixed.

**Found by** the review of closings, regroups and merges.

**How it showed.** Meeting an expelled member's call kept a channel's call from merging with any other for ten minutes. People who refused
a successor's newcomer were asked again 56 times a minute. Relatives of 100 and 60 merged in part: 28 moved, and 32 were left without a quorum.

**Cause.** A call had one time before which it started no merge, a refusal by the people did not set it, and only channels added up the two sizes.

**Fix.** The rest is kept for each relative, and all three cases start it. The first mover counts its own call's members against the room in the other's view,
and turns back if they do not fit. A ticket from the person ends the rest.

**Tests.** `traps`: `a_call_that_one_relative_has_rebuffed_still_merges_with_another`, `people_who_refuse_a_newcomer_from_a_successor_are_not_asked_again_every_second`
and `relatives_that_are_too_large_for_one_call_both_stay_whole`.

**Cost.** An answer does not say how large its call is, so each member takes a seat for a moment to find out, once in ten minutes.
