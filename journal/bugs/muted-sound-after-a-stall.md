# Sound from while muted was sent after a stall

**Found by** the tester of the clients.

**How it showed.** The peer stalled for 1.2 s. Up to 0.4 s of what was said before a press went out after it, and what was said to one call
went to the next.

**Cause.** A block went to whichever call had the microphone when the block was processed. Sound and gestures wait on different sockets, and
overtake each other.

**Fix.** `Talk` notes when its target last changed, and older sound goes to nobody. Sound can also overtake a release, so a stall of over
0.25 s counts as a change.

**Tests.** `web/tests/stall.test.js`, and the last three in `talking.rs`.

**Cost.** What is said during such a stall is lost, and so are the first few hundredths of a second of a press. A pipe's sound counts as old
for only 2.5 s after a change, because a source that writes whole messages seems for ever behind. Such a message loses its start if it comes
that soon, and after a longer stall the rest of a live backlog does go to the new call.
