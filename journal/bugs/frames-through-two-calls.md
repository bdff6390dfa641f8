# A frame played twice, and a restarted speaker was not played at all

Area: voice. Status: fixed.

**Found by** the review of secrecy and the guards, and the check from outside.

**How they showed.** During a move a frame comes through two calls. A copy that the network held for over 3 s was played again. And a member
who crashed again soon after a blackout was seated at once, but was unheard for 2.45 s.

**Cause.** Listeners knew a frame by its speaker's device, its number and a hash of its sound, for 3 s. Each call's own window takes frames for far longer.
And a restarted speaker counts from 0, so with synthetic audio, a tone or silence its new frames looked like the old.

**Fix.** While a speaker has two calls of one family, its bundles bear four bytes that are new at each start. Listeners keep a window of numbers for each such
life. That needs no clock and no hash, so the listener's guess at whether a move is under way has gone, and an ended call need not be kept for its last frames.

**Tests.** `traps`, `a_frame_that_comes_through_two_calls_…`, and those in `overlap.rs`. With real processes, `restarts_twice`.

**Cost.** Six bytes in each bundle during a move. They pose as a frame that cannot be read, so the last release skips them. That release sends none, so
[its copies are known another way](release-played-twice.md).

**Turned down.** Incarnations differ from call to call, so they cannot tell a restart from a move. Starting each process's numbers at random lengthens every frame.
