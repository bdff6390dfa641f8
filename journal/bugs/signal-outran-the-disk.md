# SIGTERM said that it had hung up, with the disk still behind

Area: storage. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** On 16 channels, out of reach and with syncs of 250 ms, the peer exited with 0. The next start went back into four of the
calls.

**Cause.** A timer ended the process after 3 s with status 0, whatever was still queued. And the session could end while a hang-up waited
behind an earlier save of its call.

**Fix.** The session ends only when no call is saving, and the process when the disk has finished. After 15 s it says that it has not, and
exits with 23.

**Tests.** `a_signal_s_hang_up_waits_for_a_slow_disk_and_fails_on_one_that_has_stalled`.

**Cost.** On a slow disk the exit takes longer than 3 s. The device is silent at once, and a second signal still ends it.

**Turned down.** Writing all records before syncing any would change the store's order of writes, and still need a limit.
