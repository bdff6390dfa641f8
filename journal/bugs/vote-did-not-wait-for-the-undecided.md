# A vote was lost while somebody whose yes would carry it was away

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** With two yeses and one no of five, the last voter restarted and was dropped for 4 s. The question was lost.

**Cause.** A tally waited for the dropped who had said yes, and not for those who had yet to answer.

**Fix.** It waits for all who were asked, have been dropped, and have not said no. Their names [are saved](a-question-had-no-identity.md).

**Why two earlier tries were taken back.** Four traps about a yes that comes too late needed a vote to be lost behind an undecided voter, and got that from this very bug.
It can still happen, if newcomers' noes leave no majority. The traps now lose their vote in that way, and demand what they did before.

**Test.** `nor_does_that_of_the_undecided_spare_anybody`, in `crates/lab/tests/secrecy/answers.rs`. It was marked as failing.

**Cost.** A question that only a dead member could carry stays open until it lapses.
