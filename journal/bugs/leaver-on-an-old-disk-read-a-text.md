# A leaver on an old disk read a later text

Area: messages. Status: open.

**Found by** a tester (a model). It was a known issue of 0.8.0.

**How it showed.** A member hung up, which the majority recorded. A sender in a dead spot wrote later. The leaver came back on a disk from before, followed the sender's regroup, and read it.

**Cause.** The disk vouched for a stay that had ended, and nobody in the regroup knew better.

**A fix was built, and [taken back](../disk-proves-no-stay.patch).** A stay that only the disk spoke for was not carried to a relative, unless half of its branch had been heard with no later view. It passed the tester's script. But an intact disk looks the same, so a restarted device that tried a relative had a new stay there and the old one at home. Members who had never hung up then lost texts: see [the rates](../pinned-seeds.md).

**Test.** `a_text_from_a_dead_spot_misses_a_leaver_whose_disk_is_from_before_the_hang_up` is expected to fail.

**What to try.** Keep the stay, and have the reader decline until it is proved. That needs no second stay, but the proof must be saved, and must follow the device through its moves.
