# Three calls that merge at once can leave somebody out

**Open,** and probably new in 0.7.0. **Found by** a tester (a model), with real processes: 4 of 48 tries, and none of 52 on 0.6.0.

**How it shows.** A call freezes in three, and each part regroups. One part expels a dead device, which cancels its tickets. All links heal at once, and somebody stays apart or cut off.

**Causes,** from three records and from reading:

- A scout steps out of a call that then gives way. A view lists it as one who has hung up, so the winner strikes it, and its ticket is cancelled.
- Two calls each vote to go into the other. People move there and back, and one is left in the loser.
- A newcomer from before the cancel is stranded.

**No fix was tried,** as the protocol was frozen. The first needs a view to tell a step out from a hang-up, as the chain now does.

**Test.** `three_regroups_merge_though_one_has_expelled_the_dead` is marked. It has the 6 seeds of 300 that fail, which were not sorted by cause. With no jitter and the heal at a fixed moment, 48 seeds all held.
