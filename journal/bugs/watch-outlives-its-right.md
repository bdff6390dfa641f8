# A watch outlived its right

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A watcher took a new card without `watch`. The board went on working, and `board --stop` was refused.

**Cause.** The right was checked only to begin or to stop, and a watch is saved.

**Fix.** Each review, and each look at the board, ends the watch of a device whose card lacks the right or is out.

**Test.** `a_watch_ends_with_a_card_that_lacks_the_right`.

**Cost.** One pass over the shelf at each review. The old card still has the right until it is revoked.
