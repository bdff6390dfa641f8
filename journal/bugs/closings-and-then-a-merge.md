# A returner has missed a closing, and then a merge

Area: merging. Status: open.

**Open,** and as old as merges. **Found by** a tester (a model), with real processes.

**How it shows.** Two of six regroup out of range. A third's device dies, the other three have blackouts, and the calls merge into the regroup. That device starts, is told `cut_off`, and is offered the live call. One Regroup takes it in.

**Cause.** A mover keeps the end of the branch that voted to merge, but not the closings that led to that branch. And a trail can end only in a first view, so it could not end in a vote.

**The fix, not built.** Movers keep those closings. A tracker that reaches a view with a heading follows it, as a member of that view would. The lab's rules of consent must then let a vote count for somebody who reaches its branch only by closings.
That widens what a device may do unasked, and needs a judge and a search of its own. Today the device takes the safe side, and asks its person.

**Test.** `whoever_has_missed_a_recovery_and_then_a_merge_follows_unasked` is marked.
