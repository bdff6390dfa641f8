# Beside `up`, `join` waited without a word

Area: screens. Status: fixed.

**Found by** a tester of the clients, in a random run of real processes.

**How it showed.** `up` had waited on an empty or frozen channel for some seconds. `muster join MED`, or `join` with the frozen call's ticket, then printed nothing,
so its user never got the advice to use `--open` or `regroup`.

**Cause.** `refused` is sent when the refusal changes, which was before the command came.

**Fix.** A join that has to wait is told the refusal that stands. `--open` is not, since it is about to end the wait.

**Test.** `a_join_beside_up_is_told_why_it_waits_unless_it_opens_the_call`.

**Cost.** None.

## And then `up` said nothing

A peer that waits on a channel sits out `cut_off` for a second before it tells of it. A `join` in that second started the call's state afresh, and the one
refusal went with it. The wait is now carried over. The test is `up_tells_of_a_frozen_call_though_a_join_is_typed_meanwhile`.
