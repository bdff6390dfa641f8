# A signal during a stall lost the end of a recording

Area: equipment. Status: fixed.

**Found** during the earlier fixes and left open. Who first saw it is not recorded. It is confirmed by the tests below.

**How it showed.** A recorder's disk stalled, and SIGTERM came. After 15 s the peer exited with 23, and spoke only of a hang-up that a
restart might undo. Up to a minute of sound was lost.

**Cause.** [The limit on an exit](signal-outran-the-disk.md) was made for the home, whose loss a second hang-up mends. It also cut off
[the recording's queue](recording-lost-in-a-stall.md), which has no other copy.

**Fix.** The first signal hangs up at once. The recording is closed within 3 s, even if the session is waiting for the same disk, and
is waited for without limit. After 4 s the peer says so. The limit for the home runs on only then. A second signal gives up, and says
that the recording may lack its end.

**Tests.** `a_signal_waits_as_long_as_it_takes_for_a_recording_s_disk` and `a_second_signal_gives_up_on_a_recording_s_disk_…`.

On a real ext4 that was frozen for 34 s, the file had 2.9 s of a message of 10 s before, and has all of it now. That held with the home on the same disk too.

**Cost.** A recorder whose disk never answers holds its home until a second signal. A service manager that sends SIGKILL after its own
limit still loses the queue.
