# A recorder jammed on its own first frames

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes. It came with the fix that writes a recording's first frames at once, and no release had it.

**How it showed.** The recorder's disk was away for 3 s, from the first half second of a transmission. Eight seconds of talk stayed a file of 0.02 s, and the recorder failed until it was restarted.

**Cause.** It forgot a file of its own that it could not see. Once the disk was back it took that for somebody else's, which it never replaces.

**Fix.** It remembers where it has put the file, whether or not that can be seen.

**Test.** `a_first_moment_is_still_ours_after_its_disk_has_been_away`, which was seen to fail.
