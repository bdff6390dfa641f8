# Open: one listener on a narrow path misses seconds of long multicasts

**Found by** the tester who tried to break the fixes of stuck calls and gaps. It is what is left of [audio that was too long for its path](audio-too-long-for-its-path.md).

**How it shows.** Twelve talk on one radio, and the path to one of them stops carrying more than 576 bytes. It misses 3.5 s of seven talkers, and 0.3 s of the
other four. One who joins on such a path misses the first 1.1 to 2.5 s. The last release does the same.

**Cause.** By reading, not traced: a talker tests one camp mate's path, once. Any other is tested only after its complaint, and one who gets nothing of a talker complains late.

**Test.** `a_listener_whose_path_narrows_keeps_hearing_a_camp_that_all_talk`, marked. The join has no test of its own.

**Not tried.** Testing each new mate's path while multicasts are long, and having a listener that finds its own end narrow tell every talker.
