# A frozen rung call never ended, and kept its people busy

Area: organisation. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** In a rung call of three, two crashed and one of them restarted. Nobody could talk, yet after 75 s nobody had hung up,
and every ring to them failed as busy. When the third came back, the microphone that the answer had opened was on the air again.
Whoever answered a caller with a full or hung disk was left in the same way.

**Cause.** Both the minute and the busy signal went by who was in touch. That counts a member who has restarted and has no seat, and one
who has hung up but whose leave cannot be recorded.

**Fix.** Both go by `Membership::has_company`. Two who have seats and can still talk in a frozen call stay in it.

**Tests.** `a_member_who_has_restarted_in_a_frozen_call_is_no_company`, `a_member_whose_leave_cannot_be_recorded_is_no_company`
and `two_who_can_talk_stay_in_a_frozen_call`.

**Cost.** A rung call that waits over a minute for its closing is hung up. The screens offer no Regroup in a rung call, so its people ring again.

**Still open,** as before the fix, and found by the next tester. Two who were dropped together have no seats, so they are no company for each other, though
they talk. If the call has frozen, they are hung up after a minute. `two_who_were_dropped_together_and_can_talk_stay_in_a_frozen_call` is marked.

**As of 0.5.0,** the tests that are called marked above pass with no mark.
