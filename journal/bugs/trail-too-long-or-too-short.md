# A trail was too long to send, too short to follow, or gone

**Found by** the reviews of merges and of endurance.

**How it showed.** A dropped member needed a person's act to follow a closing in three cases, though the proof had existed:
after four closings of a busy call of 60, after a split of 200 views, and once the signers had hung up.

**Cause.** The whole trail went in one message, and the link drops one of over 256 KB in silence. The limit of 56 kB for each closed
call left out its deed. That same limit was all that was kept, since the archive was deleted with the closed call. And only signers had any of it.

**Fix.** The straggler asks from the last view that it has proven, and gets one piece at a time: jumps from the archive, or as many closed
calls' last steps and deeds as fit. The successor's archive keeps the closed calls' pages in its own file, for as long as somebody
is missing from before. A page names its call, so the file's layout is the same. Whoever keeps the successor's chain from view 1
asks for the trail too. A stranger's answer is enough to start asking, since the trail proves itself.

A debug build now panics on a message that is too long. An answer to a fetch could have been one too, as a full batch and then a long jump.

**Tests.** `traps`: `a_dropped_member_follows_four_closings_of_a_busy_call_of_sixty`, `a_minority_follows_a_closing_unasked_after_a_long_split`,
`a_minority_follows_two_closings_though_the_majority_was_replaced_before_them` and `the_trail_of_a_closing_outlives_its_signers`.

**Cost.** A round trip for each further message, and for each 128 views before a call's last 56 kB. Up to 8 MB more of memory and disk.

**Not done.** Only the last 56 kB of a closed call are handed on. The earlier pages go with the last signer.
