# A second `board` succeeded though its watch was still unsaved

Area: storage. Status: fixed.

**Found by** a tester (a model).

**How it showed.** On a full disk the first `muster board` failed with 23. The second gave 0, and a restart lost the watch.

**Cause.** It waited for the disk only if the watch was new in memory.

**Fix.** The session remembers which edition of the orders has the watch, until the disk has taken that. Until then each `board` prints the board, since a full disk must not hide an alert, and then fails.

**Test.** `the_board_is_shown_and_fails_for_as_long_as_its_watch_is_not_saved`.
