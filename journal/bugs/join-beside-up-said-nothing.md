# Beside `up`, `join` waited without a word

**Found by** a tester of the clients, in a random run of real processes.

**How it showed.** `up` had waited on an empty or frozen channel for some seconds. `muster join MED`, or `join` with the frozen call's ticket, then printed nothing,
so its user never got the advice to use `--open` or `regroup`.

**Cause.** `refused` is sent when the refusal changes, which was before the command came.

**Fix.** A join that has to wait is told the refusal that stands. `--open` is not, since it is about to end the wait.

**Test.** `a_join_beside_up_is_told_why_it_waits_unless_it_opens_the_call`.

**Cost.** None.
