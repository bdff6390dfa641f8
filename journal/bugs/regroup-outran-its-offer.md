# A Regroup followed an offer before the person was shown it

Area: merging. Status: fixed.

**Found by** the search, which raised `minority` on two of 20,295 seeds. Their causes differ, and in neither did somebody move who had done nothing.

## Seed 44000027413: the product

**How it showed.** Peer 2 had chosen Regroup, towards a branch that was gone. A recount then gave it a seat in its frozen call, and another branch answered. It took a seat there 3 ms before it was shown that offer.

**Cause.** A Regroup that is overtaken goes on to the newer offer as soon as the peer is stuck, which depends on the time alone. The offer was shown only at the branch's next step. A frame from the microphone came between the two.

**Fix.** `Membership::regroup`, through which every Regroup and press goes, shows the offer that it follows.

**Test.** `a_regroup_follows_no_offer_before_it_is_shown` in `traps`.

## Seed 44000027059: the checker

Peer 3 restarted with two records, was shown the newer, and hung up in that instant. It asked again, and followed that call's closing, as it may.
The checker took the hang-up for one from before the restart, and so thought that the peer held the older call. It now goes by the first phase that is shown.

## The same kind elsewhere

Every other move was read for a condition that is tested when a lead is found, and not when it is followed.

| Move | Its ground | Tested as it moves |
| --- | --- | --- |
| A merge | The newest view's vote | Yes, but [not by a guide who shows the way](guide-led-by-an-old-vote.md) |
| Founding, or opening a channel | Being stuck, and the person's act | Yes |
| A closing, a trail, a ticket, a press, or following a person | A proof or an act that names the branch. A hang-up ends the crossing | It cannot lapse |
| Being led on by an answer | Holding no place | **No** |

So somebody who had hung up and asked again could get their seat back and be led away from it, in one instant. The checker had an excuse for that.
`consent::may_follow` now judges each lead as it is followed, and the excuse is gone. `word_that_comes_as_a_leave_is_taken_back_leads_nobody_from_their_seat` is the test.

**Cost.** In that instant the person is offered the successor, and must tap.
