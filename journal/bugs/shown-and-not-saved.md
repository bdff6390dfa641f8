# What was shown or confirmed was not saved

Area: storage. Status: fixed.

**Found by** testers (models), with real processes, and a study of the code.

| How it showed | Cause |
| --- | --- |
| After Ctrl-C a `complete` order read 1 of 3, in the log too | Counts waited 5 s for a write, and a stop did not flush them |
| The same after a kill within 2 s | A count was shown before it was written |
| `board` exited with 0 on a full disk, and a restart ended the watch | It did not wait for the disk |
| `board --stop` waited 15 s and blamed a sound disk | With no order held, the exchange was idle, and so nothing was written |
| `init` and End shift deleted an order or a cancel that nobody else had, and the old order stood on | The guard knew only notes. It now asks the same `Unsent` as the hang-up and `status` |
| Nobody was told that the disk refused the orders, or why | The writer dropped the error |

**Fix.** [One way to save, answer and stop](../one-way-to-save.md).

**Tests.** Those in `tests/commands/saving.rs`.
