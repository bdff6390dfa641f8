# The checker took a return through a closing for a leak

Area: testing. Status: fixed.

**Found by** the search, at seed 193004643.

**How it showed.** A break of `secrecy`. Peer 2 had been expelled from an earlier call, and every disk that knew so was lost.
Peers 1 and 2 were both dropped from a later call, which closed. Each followed to the successor, whose majority seated both, and
peer 1 talked.

**Cause.** The checker lets a microphone follow a closing if the closed view seats the listener. A listener whom that view lists
as dropped would have come back just the same without the closing.

**Fix.** The rule covers both.

**Test.** `lab_dropped_follow_a_closing` in `found`.

**Cost.** None.
