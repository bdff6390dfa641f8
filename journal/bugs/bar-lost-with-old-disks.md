# Old disks close a call with a device that they had expelled

Area: secrecy. Status: open.

**Found by** the fault search, and shown with real processes by a tester (a model). **It is open.**

**How it shows.** Xan is out of reach, and Ann and Bob expel it. Both die, and come back with their saved calls as they were before. The three close that past view, and Xan hears them.

**Cause.** Nothing that knew of the bar is left.

**Why no fix keeps the other promises.** Take a second evening, on which the power fails at the moment when the copies were made. All three then have the same disks as on the first, and send the same datagrams.
There the call must go on unasked, with Xan. So a device that acts on its disk and the network alone does the same on both.

| Way out | Why not |
| --- | --- |
| Keep the bars outside `calls/`, or bind a home to that folder's inode | It notices one way of restoring, and no snapshot of the whole disk |
| Wait for a press after each closing | Every blackout would need each person to act, and a gateway has no person |
| A counter in hardware, or a server | The tablets have none that a program can rely on, and there is no server |

If one member who knows is in reach, it shuts Xan out and asks the others. A notice from the office works whatever the disks hold.

**Test.** `a_bar_outlasts_the_rollback_of_every_disk_that_held_it`, in `crates/lab/tests/channels/bars.rs`, which is expected to fail.

The search shows it too, as an alarm of secrecy on seed 30000000003241. Both who had voted peer 3 out came back on old disks, and a closing's successor admitted it.
The checker excuses that only for a signer with a first seat, and the speaker, whose disk was full, got its seat later. The checker was left as it is.
