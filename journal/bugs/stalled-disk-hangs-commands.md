# A stalled disk hung `leave` and `notice`

Area: storage. Status: fixed.

**Found by** the model that tried to break the fixes of the store.

**How it showed.** With the peer's disk thread stuck in one call, `leave` and `notice` never ended. Nor would `org revoke`,
which prints its notice only after giving it to its own peer.

**Cause.** [Waiting for the sync](confirmed-but-not-synced.md) had no limit.

**Fix.** The command waits 15 s, and then fails with 23: the peer has done it, and a restart would undo it. The limit is the
client's. A peer that is ending has no timers left, and one whose thread is stuck in the kernel cannot even close its socket.

**Test.** `no_command_waits_for_ever_for_a_disk_that_has_stalled`. A named pipe in a setting's place is the stall.

**Cost.** Thousands of notices on a slow card can take longer. They are still saved, and a repeat confirms it.
