# Old disks close a call with a device that they had expelled

Area: secrecy. Status: partly fixed.

**Found by** the fault search, and shown with real processes by a tester (a model). **It is open for whole homes,** and [mended for `calls/` alone](#an-older-calls-alone).

**How it shows.** Xan is out of reach, and Ann and Bob expel it. Both die, and come back with their saved calls as they were before. The three close that past view, and Xan hears them.

**Cause.** Nothing that knew of the bar is left.

**Why no fix keeps the other promises.** Take a second evening, on which the power fails at the moment when the copies were made. All three then have the same disks as on the first, and send the same datagrams.
There the call must go on unasked, with Xan. So a device that acts on its disk and the network alone does the same on both.

| Way out | Why not |
| --- | --- |
| Keep the bars outside `calls/` | It helps with one way of restoring, and with no snapshot of the whole disk. It was built later |
| Wait for a press after each closing | Every blackout would need each person to act, and a gateway has no person |
| A counter in hardware, or a server | The tablets have none that a program can rely on, and there is no server |

If one member who knows is in reach, it shuts Xan out and asks the others. A notice from the office works whatever the disks hold.

**Test.** `a_bar_outlasts_the_rollback_of_every_disk_that_held_it`, in `crates/lab/tests/channels/bars.rs`, which is expected to fail.

The search shows it too, as an alarm of secrecy on seed 30000000003241. Both who had voted peer 3 out came back on old disks, and a closing's successor admitted it.
The checker excuses that only for a signer with a first seat, and the speaker, whose disk was full, got its seat later. The checker was left as it is.

## An older `calls/` alone

The argument above does not hold when only that folder is put back, as the tester had done. The rest of the home is then newer, and can say so.

| Option | Why |
| --- | --- |
| Bind the home to the folder's inode | It tells that something is old and not what, and a copy over the old files keeps the inode |
| Hard links to the lists, outside the folder | The same copy goes through the link |
| A third copy of each list | One more write and sync for each bar, notice and deed |
| **Move the second copy of each list out of `calls/`** | Chosen. The longer copy mends the other already, so nothing else changes |

A home of 0.8.0 has them renamed when it is opened, which needs no room. The tester's case, with real processes and one run each: the expelled device opened 551 frames under 0.8.0, and none now.

A device can so have an old record of a call beside newer bars, which the lab does not play. With a line that kept those three files at each old disk, 850 seeds of up to 10 peers raised no alarm but 6 of `time`. That line was not kept.

**Test.** `nobody_is_let_back_by_an_older_folder_of_calls`. Under 0.8.0 it fails at the notice, before it comes to the bar. The checks from outside now roll the copies back too, so that their old disks are as old as they were.

**Cost.** A sync of the home's own folder at the start, and with each write of a list. Deleting `calls/` no longer forgets bars, notices or the plan.
