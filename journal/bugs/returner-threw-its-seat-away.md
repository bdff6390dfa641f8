# Somebody who hung up and asked again threw away a seat that the call counted on

Area: membership. Status: fixed.

**Found by** the fault search: seeds 1000002003288 and 1000002002214. It was a regression from [an earlier fix](ended-branch-kept-its-key.md).

**How it showed.** A peer on an old disk closed a past view, and set out back to the call that had gone on. Its person hung up, and asked again. A call of two was then frozen, and could not even close.

**Cause.** Whoever was put at the door of a branch that had ended started afresh there, so that its old key sealed nothing. That also lost a seat that had only just been given, with its record.

**Fix.** Such a branch is kept if it has no key yet, or has a quorum and a key from after the peer set out back. Any other is closed.

**Test.** `one_who_hangs_up_on_its_way_back_to_a_call_and_asks_again_keeps_its_vote_there` in `stuck` was seen to fail on every seed. The earlier fix's test is the other direction.

**Wrong guess.** To keep the branch only once a newer view seats the peer. The seat may be chosen, and not known yet.

The first fix asked for no quorum, and seed 1000002000341 raised `secrecy`: an alert went under the last view of a frozen branch that had ended. Nobody outside that view could open it.
`but_it_seals_nothing_under_that_key_if_it_has_lost_the_call_since` is for that.

**Cost.** None. One who has an old key or no quorum loses that vote, as before.
