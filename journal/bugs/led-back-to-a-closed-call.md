# A member was led back to a closed call, and lost their Regroup

Area: merging. Status: fixed.

**Found by** the fault search: seed 7730000020732.

**How it showed.** Somebody hung up in a frozen call and asked again. They went to and fro between two doors, and `regroup` was refused.

**Cause.** Such a person is led on like a newcomer, to any relative that claims a quorum. A thief claimed one for the call that theirs had closed. There they had no record to regroup from.
The first guess was that stale tickets led them away.

**Fix.** Word of a call that their own has closed is only an offer.

**Test.** `a_thief_who_answers_for_a_closed_call_takes_nobody_s_regroup_away`, in `traps`.

**Cost.** If that call has really gone on, going back takes a Regroup.
