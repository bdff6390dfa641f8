# Two ways in which too few still expelled

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes, on `c31a6682`. Each showed twice.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A vote is lost two to two. The noes hang up. The same two ask again at once, and expel | The earlier noes were put among the asked, and a hang-up takes those off | They are `objectors`, who outlast a hang-up as a no does | `whoever_has_said_no_and_hung_up_counts_in_the_next_question` |
| Two of nine drop out. Their call merges into another, and two movers restart. 4 s after the drop, four yeses expel | The record kept a number of the view's absentees, and the winning call's view does not list these as such | It keeps their names. And [a drop that nobody has timed counts](../untimed-drops-count.md) | `a_restart_after_a_merge_does_not_forget_who_has_just_dropped_out` |

Writing the tests showed a third: the winners of a merge needed no restart, if they voted before a mover's word came (`the_winners_of_a_merge_cannot_outrun_the_movers`). All three failed before the fix.

**Cost.** Whoever says no and hangs up raises the bar for five minutes. The words of a vote now say so: they had promised 30 s.
