# A newcomer was led to and fro between two calls of one member

Area: merging. Status: fixed.

**Found by** the fault search, at seed 160001803.

**How it showed.** A newcomer with a successor's ticket moved to the original and back, ten times in 4 s. The successor had seated it, and froze.

**Cause.** The successor's founder was trying to merge back, so it held the original too. A call answers for the relatives that its device
has been in, so that their tickets lead on. That now included the call that the person was still in.

**Fix.** A call that is only tried leaves the person's own call its gate, until the move is made.

**Test.** `a_thief_who_answers_for_a_frozen_call_keeps_nobody_from_its_successor` in `traps`. The seed has [a second fault](outside-for-over-ten-seconds.md), which is open.

**Cost.** None.
