# Two offices that had declared channels equally often never agreed

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** After backups and restores both ways their lists still differed, and the backup had the last writer's. Nothing was said.

**Cause.** In a tie each kept its own list.

**Fix.** A tie gives the channels of both, so the order of merging does not matter.

**Test.** `two_offices_that_declared_channels_equally_often_end_with_both_lists`.

**Cost.** A channel that one office has struck off comes back in a tie.

Two tied lists may together pass 100,000, which limits only one declaration. With 60,000 each, all 120,000 were listed, backed up and restored, and `enrol` took channels of both.
