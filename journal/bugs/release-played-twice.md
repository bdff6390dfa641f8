# A speaker on the last release was played twice during a move

Area: voice. Status: fixed.

**Found by** the tester of the core.

**How it showed.** In a mixed call that closed, a listener played up to 100 frames a second of a speaker on the last release, for 3 s.

**Cause.** [An earlier fix](frames-through-two-calls.md) knew a copy only by a mark which that release does not send. It guessed "a few" frames. It was all of them.

**Fix.** An unmarked frame is a copy if one of its speaker and number came through another call of the family within the last second.

**Test.** `an_unmarked_frame_is_a_repeat_only_soon_and_through_another_call`. No test in the project runs the release itself.

**Cost.** A look-up for each frame. A copy from that release that is over a second late is still played.
