# A key that came together with a resize was not read

Area: screens. Status: fixed.

**Found by** the last tester of the screens.

**How it showed.** In 27 of 72 tries, Ctrl-C did nothing until the next key.

**Cause.** crossterm returns at a resize, and drops the keyboard's edge from the same poll.

**Fix.** The signal is blocked, so crossterm never sees it. A thread waits for it, and has the screen drawn again.

**Test.** `a_key_that_comes_together_with_a_resize_is_read`, which tries 60 times.

**Cost.** One thread. A resize shows up to 100 ms later.
