# A returner made everybody await those who had dropped out with it

Area: membership. Status: partly fixed.

**Found by** a tester (a model), with real processes: once after a cut, and once after a kill.

**How it showed.** Three of seven went out of range together, and one was back after 40 s. Three of the five then voted to expel. It needed four, with the two dead as `away`. That errs on the safe side.

**Cause.** A device took each seat that its last view had, and the next lacked, for a drop that it saw now. It did so too while it caught up on the view that had dropped itself. Its answer then named them as asked, and nobody can take a name off that list.

**Fix.** When a view takes our seat or gives us another, the drops that we have read with it, or in the second before, are [untimed](../untimed-drops-count.md). They count in our own tally until a member who has timed them says otherwise.
The second only sorts old news from what we saw. A drop on the wrong side of it still counts, in one way or the other.

**Test.** `a_returner_awaits_those_who_went_with_it_only_if_that_was_lately`. It also demands that three do not expel 3 s after the drop.

**Cost.** None: the record is written as before, so that no run without a vote changes.

**What is left,** all on the safe side. These still await the long dead for 30 s:
- a returner that restarts or moves to another branch in that time;
- one that catches up so slowly that over a second passes between their drop and its own;
- a question about another branch's ban, which has no untimed.

Those are by reading, and have no test. In two tries of the first, with a restart 1 s and 4 s after the return, the vote carried.
The model of witnesses has not been taught this case.
