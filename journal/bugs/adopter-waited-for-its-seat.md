# A pause passed for a queue, and a seat took 11 s

Area: membership. Status: fixed.

**Found by** one real run of `small_calls` in CI, on `a872a455`, and then twice in [the real fleet](../where-the-time-goes.md).

**How it showed.** A member of a small call resumes from a pause, and a view is proposed at once. It is chosen about twice the pause's length later. Voice flows meanwhile.

**Cause.** For a minute after any queue, long messages are [timed](../straits.md). One of those waited in the socket of the member that was paused, which replied on waking.
The sender took the whole pause for a queue. A talker lets its own queue drain before it sends anything long, and counts on that at half speed. So the new leader's proposal never left it.

**Fix.** Nothing that has waited through a pause is a measure. A peer that reads its backlog neither replies to a timed datagram, nor times a reply.
And a datagram was already forgotten once no queue could still hold it, but only when another left. It now is when a reply comes, too. That serves where the backlog is not known for one.

**Test.** `a_reply_that_has_waited_through_a_pause_holds_no_view_back` in `traps`. Its two scenarios were played with the old build and the new, on three seeds each:

| The pause | The longest wait before, ms | After |
| --- | --- | --- |
| 1.4 s | 1,300 to 1,362 | 182 to 194 |
| 6 s | 10,834 to 10,901 | 166 to 194 |

The two rules were not measured apart. The records of the real runs are gone, so that this was their cause rests on the match: 11.5 s after a pause of 6.

**Cost.** None seen. A pause of under 500 ms is not known for one, and can still hold long messages for under a second.

## How it was found

Copies of the first run's steps never showed it, in 1,493 simulated calls and 68 real runs or calls. They lacked an earlier queue, which nobody had thought a part of the story.
What did was fifty crews with fourteen changes a second, most of them pauses: one real wait in 1,115 took 3.3 s, and 8 of 8,400 simulated ones took over 1.8 s.
The packets of one of those showed a leader that sent everything but its proposal.

**Wrong guesses.**

- The host's search for another way. The lab's peers do not run it.
- A write that spans the pause, and looks like a slow disk.
- A relay that goes just after the resume. Thirty such calls, real and simulated, took 305 ms at most.
- A stop in the middle of a wake, which leaves the driver with an old time. With most stops made to fall there, a resume took about 250 ms longer, but never seconds.
- That only real processes had it. The simulator needed a few thousand waits, as they did.
