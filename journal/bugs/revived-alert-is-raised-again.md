# An alert that an old disk revives is raised again and again

Area: messages. Status: open.

**Found by** [the search](../search-after-the-faster-heal.md), on seed 30000281100763, and traced by somebody who did not write the code (a model). It was not shown with real processes. `b0ae8d40` has it too.

**How it shows.** An old disk brings back its author's cancelled alert, in two calls. The author shows it and sends it again 44 times in 20 s. The others show it once.

**Cause,** by reading. The copy in the second call is told that it is over. `review_alert` in the session raises it there again, and `Board::copy` adds the same id once more.

No fix was tried, for want of time.

**Test.** `an_alert_that_an_old_disk_revives_is_not_raised_again_and_again`, which is expected to fail. It is one seed of the search, whose scenario failed on 12 deals of 12. A debug build stops sooner, at its assertion that no note changes its kind unnoticed.
