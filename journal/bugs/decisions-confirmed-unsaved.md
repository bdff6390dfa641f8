# A leave, a hang-up and a vote were confirmed before they were saved

Area: storage. Status: fixed.

**Found by** a tester (a model), with slow syncs, a read-only disk and power cuts. The vote was found by reading.

**How it showed.** `leave` exited with 0, and after a power cut its person was live in the call. After SIGTERM on a read-only disk and status 0, the call came back, and its old ticket seated a listener.

**Cause.** The confirmation waited for the jobs that the disk had been given, but the leave's write still waited in the core, behind another. The exit looked only at calls that were still held,
and a record is deleted after its call has gone. `vote` and `expel` did not look at the disk.

**Fix.** A decision is held until its own write ends, as a ballot is, and its command waits for that. The exit waits for the store's last try, and fails with 23 if that does.

**Tests.** The first three of `tests/commands/decisions.rs`.

**Cost.** `vote` and `expel` take one sync longer, and fail with 23 on a disk that refuses the record. The answer is sent all the same: to hold it back would let a full disk keep a lost device in the call.
