# A member that had chosen its own drop waited 11 s for a seat

**Found by** one real run of `small_calls` in CI, on `a872a455`. **Open, and not traced.**

| Seconds | In a call of three |
| --- | --- |
| 28.3 | Peer 122 is cut off. Then peer 116 hangs up |
| 29.41 | The leader proposes view 8, with itself alone, and is paused 26 ms later. Peer 116 has voted |
| 33.6 | Peer 122 is back. It adopts that proposal, and has it chosen |
| 35.4 | The leader wakes, chooses view 8 too, and seats peer 122 in view 9. View 10 needs that peer's vote |
| 46.9 | Peer 122 installs view 9, and everything follows within 0.3 s |

Safety held. Nothing shows why peer 122 did not learn of view 9 for 11 s.

**Is it new?** Unknown. It needs a pause within one round trip of a proposal, which real timing seldom gives.

| Tried | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| Further real runs, on four cores each | 0 of 12 | 0 of 16 |
| The same scenario simulated, on other seeds | 0 of 24 | 0 of 24 |
| Those steps in a simulated call of three, with the pause at many moments, and loss of up to 5% | 0 of 533 | 0 of 533 |

The simulated call reaches the adoption, and recovers in 0.3 s. It lacks the restart of peer 122 a second before the cut, which is the next thing to try.

**A wrong guess** was the host's new search for another way. The lab's peers do not run it.
