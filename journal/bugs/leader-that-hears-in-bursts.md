# A leader that heard only in bursts kept its place, and joins waited

Area: membership. Status: fixed.

**Found by** a tester of the core, with real processes. The second release has it too.

**How it shows.** In a call of three on links of 50 ms, all that is sent to the leader is lost for 0.9 s in every 0.95. The others and a newcomer have clean links. Of 24 joins, 11 took over 10 s,
and four had no seat after 20 or 25 s. With the leader wholly deaf, or the same bursts at another member, all took under 0.7 s. The others' audio had no gap.

**Cause.** In the one simulated run that was traced, the leader proposed nothing for 22 s. The bursts kept it in touch with a quorum, so the others went on ranking it first.
By reading, a leader that gets nowhere steps back only once it hears that a request is overdue, or its own proposal goes unanswered (`leading/deadline.rs`). The voters have a deadline for a ballot that they have answered,
but none of their own for a request that is never proposed.

**Fix.** A member that holds a request, in a call that has been stalled for 2.5 s, stops ranking the leader first, and starts a ballot.

**Test.** `a_leader_that_hears_only_in_bursts_holds_up_no_join`. With bursts of 50 ms in every 750, four seeds of eight waited 11 to 23 s when this was found, and one of eight just before the fix. Now none of 60 waits 10 s.

**Failed tries.** Any stalled member challenged at first. Those who had just been given a view still showed the stall, and started ballots against a leader that had only waited for a disk of 4 s.
A returner for whom nobody had a chain caused a takeover, and an idle view. So the view must be 2.5 s old, the disks sound, and the request one that the challenger could serve. Short air is left alone, untried.
