# Channels of 50 and 60 who all talk had gaps on a few shared cores

Area: speed. Status: partly fixed.

**Found by** [the check from outside](../promise-check.md), which runs every peer as a process on one machine.

**Cause.** A lack of CPU, as far as anything shows. The longest gap among 60 on a channel follows the cores that the peers had:

| Cores | Commit | Longest gap |
| --- | --- | --- |
| 6, shared | `74c799a`, `9401114c` | 3.5 s, among 50 or 60; 2.5 s |
| 8, shared | `c6e5d78`, `bc71fc4`, `e731f00f` | 786, 1,319 and 694 ms |
| 10, shared, of which the peers used 7.4 | `2921384c` | 381 ms |
| 32, idle | `bc71fc4` | 120 ms or less |

- At `bc71fc4` the same program and seed broke on eight cores and held on 32.
- In the records at `2921384c`, on a switch with no loss, the median pair's wait rises with the worst: from 80 ms to 157 as the last of 60 join, and to 185 as eight join 50.
  So all are late together, which a fault of one link or speaker would not cause.
- In the simulator, where computing takes no time, like stories miss at most 60 ms: the split of 60, and eight who join 50 and then lose three leaders. Each ran
  with four seeds, on a channel with multicast and 1 ms of delay.

**What is not shown.** The records of the runs that broke are gone, and none noted how long a peer waited for a core. So it is open whether the protocol
lengthens a gap that a lack of CPU begins, as when [a stall passes for short air](stall-taken-for-short-air.md).

**Test.** None is marked, since no fault of the program is known. Sixty who all talk need about eight free cores of that machine, and one device runs only one of them.
