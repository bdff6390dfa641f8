# A recovery vouches for a leaver's old disk

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes, in 3 runs of 3. It is a hole in [the fix for old disks](leaver-on-an-old-disk-read-a-text.md).

**How it shows.** A call has a blackout, and recovers. A member hangs up, which is recorded, and a sender in a dead spot writes later. The leaver comes back beside the sender, on a disk from before the blackout. They regroup, and it reads the text.
A disk from after the recovery declines it.

**Cause,** by reading. `confirm_by_recovery` took the recovery's first view as proof of a stay, though one cut-off member showed it. That view has the hang-ups up to the recovery, and none since.

**Fix.** That view now only names the recovery as the *heir* of the disk's branch. The stay goes there as open to proof as it was: a seat proves it, or half of the heir being level. Any other move makes it unproved.
A branch grants whichever stay is brought, so its seat alone would prove nothing. The stay is therefore unproved as soon as a view of the heir fails to list it. The proof is taken with the seat, since a text can come before the arrival.

**Cost.** Nothing that is sent has changed. An intact member who missed a recovery, restarts, and regroups with a minority of that, now [declines](restarted-reader-declines-a-text.md) the texts from before its seat. So does one who tried the recovery by a ticket before it had checked the trail.

**Tests,** in `crates/lab/tests/traps/notes/stays.rs`. `a_text_misses_a_leaver_whose_disk_is_from_before_a_recovery` failed without the fix. `a_recovery_s_seat_does_not_vouch_for_a_stay_that_has_ended_there` is a guard, and was not run without it. The model of stays has no recoveries, and so does not check this rule.
