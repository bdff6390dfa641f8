# Two ways in which too few still expel

Area: membership. Status: open.

**Found by** a tester (a model), with real processes, on `c31a6682`, too late for a fix. Each showed twice. The causes are by reading.

| How it shows | Cause |
| --- | --- |
| A vote is lost two to two. The noes hang up. The same two ask again at once, and expel | `new_tally` puts the earlier noes among the asked, and a hang-up takes them out |
| Two of nine drop out. Their call merges into another, and two movers restart. 4 s after the drop, four yeses expel | `Bygones` saves only the absentees whom the winning call's view lists |

No test shows either yet.
