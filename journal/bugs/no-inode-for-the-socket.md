# A peer did not start on a disk with no free inode

Area: storage. Status: fixed.

**Found by** the last tester of the operator's tools. The second release has it too.

**How it showed.** Small files filled the disk while the peer was stopped. `up` exited with 23, which the systemd unit never retries.

**Cause.** A clean exit removed the socket, and another program took its inode.

**Fix.** An empty file, `run/room`, keeps one until the next start.

**Test.** `a_peer_starts_again_on_a_disk_that_has_run_out_of_inodes`. The tester's script shows it on a real ext4.

**Cost.** None. A home that has never run still needs free inodes.

**Turned down.** To leave the socket itself: a command would then reach a peer that is stopping.
