# A damaged backup was restored without its declared channels

Area: organisation. Status: fixed.

**Found by** a tester (a model), who flipped a bit in each byte of a backup. After one in the label of the channels' line, `org restore` exited with 0 and declared none.

**Cause.** That line is optional, and was found by its label alone.

**Fix.** Its body has a checksum of its own. If one stands before the lists with no label, the backup is refused as damaged.

**Test.** `a_backup_with_any_bit_flipped_is_refused_or_whole` in `muster-org`. A line that is deleted whole is still not missed.
