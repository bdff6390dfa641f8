# Three closings that everybody could sign, and that led nowhere

Area: membership. Status: fixed.

**Found by** the fault search. Each call stayed frozen until a person regrouped. The rules of a closing are unchanged: only what a founder draws up is.

| Seeds | Cause | The rule now | Test in `stuck`, seen to fail |
| --- | --- | --- | --- |
| 1000002010739 | A member signed a roll as having left, which gives up its vote in every successor of that view. It then asked again, and founded the closing itself, or was seated after a restart had made it forget. The successor counted on a seat that nobody could take | Whoever has given that vote up, by its record, founds nothing and asks for no seat in the roll. It enters by the next view | `a_leader_who_has_signed_as_having_left_and_asks_again_founds_no_call_that_needs_its_vote` |
| 1000002001221 | Two lives of one member ran, and neither owned the seat. The founder threw its roll away whenever the other was heard | The life that has offered signs, unless only the other has the vote | `a_call_closes_though_two_copies_of_one_member_take_turns_to_be_heard` |
| 100000001000031, 100000001000259 | The founder withheld the seat of a revoked member on an old or copied disk. In a call of even size that would shrink the quorum, so the roll was never valid | One owner also waits for the successor's next view | `a_call_closes_though_a_revoked_member_is_back_on_a_copy_of_its_disk` |

**The option that lost,** for the third, was to seat the revoked device. It would then have a right to the first key.

The first fix left such members their turns to found, which took 12 s in a call of eleven. They now say so in their status, and go last: `nor_do_many_such_members_keep_the_one_who_can_found_it_waiting`.

**Cost.** In the third case one member gets its seat a view later.

**Still so.** A closing needs every member's signature. A revoked device that has been shown its notice stops, and signs nothing, just as a lost one that is off.
Nor can a roll leave out two strangers, and a successor in which half are strangers has no quorum. The people are then told, and one Regroup ends it.
