# A recovery vouches for a leaver's old disk

Area: messages. Status: open.

**Found by** a tester (a model), with real processes, in 3 runs of 3. It is a hole in [the fix for old disks](leaver-on-an-old-disk-read-a-text.md).

**How it shows.** A call has a blackout, and recovers. A member hangs up, which is recorded, and a sender in a dead spot writes later. The leaver comes back beside the sender, on a disk from before the blackout. They regroup, and it reads the text.
A disk from after the recovery declines it.

**Cause,** by reading. `confirm_by_recovery` takes the recovery's first view as proof of a stay, though one cut-off member shows it. That view has the hang-ups up to the recovery, and none since.

**No fix was tried.** The stay should stay unproved until the recovery seats it, or half of that are level. That would add to [the texts that are declined](restarted-reader-declines-a-text.md).

**Test.** `a_text_misses_a_leaver_whose_disk_is_from_before_a_recovery` in `crates/lab/tests/traps/notes/stays.rs` is expected to fail.
