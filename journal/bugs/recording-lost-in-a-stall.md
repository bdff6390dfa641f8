# A recorder lost what was said while its disk stalled

Area: equipment. Status: fixed.

**Found by** the second tester of the operator's tools.

**How it showed.** A stick stalled for 3 s. The file had 7.3 s of a message of 10 s, with no hole to show it, no event and status
0.

**Cause.** One thread played and wrote. While it was blocked, the jitter buffer threw the frames away as stale.

**Fix.** A thread of its own writes, behind a queue of a minute. A longer stall ends the recording, with an event.

**Test.** `what_is_heard_while_the_disk_stalls_is_written_afterwards`, which needs the new interface. The tester's script, on a
real file system that is frozen, failed before and has 10.1 s of 10.1 now.

**Cost.** 4 MB of memory. A crash during a stall loses what waits.
