# Sound from while muted was sent after a stall

Area: voice. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** The peer stalled for 1.2 s. Up to 0.4 s of what was said before a press went out after it, and what was said to one call
went to the next.

**Cause.** A block went to whichever call had the microphone when the block was processed. Sound and gestures wait on different sockets, and
overtake each other.

**Fix.** `Talk` notes when its target last changed, and older sound goes to nobody. Sound can also overtake a release, so a stall of over
0.25 s counts as a change.

A pipe's sound goes by its arrival too, because a source that writes whole messages seems for ever behind. What arrives after the change goes to the
new call, unless a stall of the peer ended less than a second before.

**Tests.** `web/tests/stall.test.js`, and the last five in `talking.rs`.

**Cost.** What is said during such a stall is lost, and so are the first few hundredths of a second of a press. What a pipe's source itself holds back
across a change, such as part of a lump, goes to the new call.

**Failed try.** Counting a pipe's sound as old for 2.5 s after a change. The backlog of a longer stall reached the new call, and a short message that
followed `muster talk` was lost whole, which a tester of the fixes at `df054db` found.

**A message that was written at once,** as the last tester found, still went on into a call that was chosen 2 s into it. Its
blocks are dated forwards, past the change. What had arrived when a call ceased to be the target now goes to no other
(`the_rest_of_a_message_that_was_written_at_once_stays_out_of_the_next_call`). Taking the earlier of the two times always would
have silenced a recording that arrives before its first call is chosen.

The next tester wrote the message after its call had ended, and 7 s of it went to the call that `talk` then chose. The mark moved only when a call ceased to be the target. It now moves at every change but the first
(`a_message_that_came_after_its_call_had_ended_stays_out_of_the_next`).
