# Three ways to stay frozen with everybody in reach

Area: merging. Status: fixed.

**Found by** the fault search. Each lasted for good.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A call of three neither voted nor closed, and one member showed Live | Only the subject of an expulsion held a vote for it. Its promise counts for nothing, so there was no quorum. It alone knew that, and may not found the successor | A proposer counts out whoever promises with such a vote, and so begins the closing |
| A call of two never reseated a member who had died while it was being reseated | The ballot named the dead life as its tie-breaker. The new life offered itself only to candidates, and the leader was none, since its vote had been open too long | With no candidate who can propose, it offers itself to any member who can |
| A closing lacked one signature | The signer had signed for a past view. It offered the same heir for the new one, then dropped that heir, and ignored the roll | It drops the heir before it makes an offer |

**Tests.** In `traps`, `a_call_is_closed_though_only_its_subject_has_voted_for_an_expulsion` and
`a_call_of_two_goes_on_though_a_member_died_while_it_was_being_reseated`. In `found`, `stale_heir`.

**Cost.** None.
