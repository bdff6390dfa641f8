# A leaver on an old disk read a later text

Area: messages. Status: fixed.

**Found by** a tester (a model). It was a known issue of 0.8.0.

**How it showed.** A member hung up, which the majority recorded. A sender in a dead spot wrote later. The leaver came back on a disk from before, followed the sender's regroup, and read it.

**Cause.** The disk vouched for a stay that had ended, and nobody in the regroup knew better.

**Fix.** [The rules of a stay](../rules-of-a-stay.md): a stay that only the disk speaks for is not carried to a relative.

**Test.** `a_text_from_a_dead_spot_misses_a_leaver_whose_disk_is_from_before_the_hang_up` has lost its mark. `a_restart_and_a_regroup_cost_no_text_if_half_of_the_list_have_no_later_view` bounds the price.

**Cost.** An intact disk looks the same. So whoever restarts and regroups, with fewer than half of the list in reach, is only offered the texts that waited.
