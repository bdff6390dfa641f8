# The search for a bridge switched itself off

Area: transport. Status: partly fixed.

**Found by** the fault search with the checker's exception for bridged pairs taken out, and by eighteen scenarios with one or two bridges, on four seeds each.
It is what [the first fix](slow-to-find-a-bridge.md) left.

**How it showed.** Gaps of 0.5 to 1.3 s in large calls at 40 ms each way. At 70 ms they reached 3 s, and 23 s for one of 40 who had a single path left and was dropped.
Of 2,361 small seeds on wide links, 9 failed so.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A try through a relay carried a pulse. Its report came back directly, passed for a queue of 90 ms, and stopped all wide searches for a minute | A try carries no pulse, except in a large call that has met a queue and hears no multicast |
| What went down the broken path counted as the network's loss, and a poor network puts a search off | A datagram that took a relay counts no loss, with the same exception |
| Frames from before the relay was found were lost, though they could still be played | On a slow path they are sent again through it |
| A listener pleaded with one talker at a time, and all listeners with the same | One datagram to each member holds pleas for all lost talkers. On a slow path it leaves as soon as a quarter are late |
| Across a one-way cut, a listener's report vouched for what it had heard through a relay, or before the talk began | While either may be so, a report vouches only for the pulse that it names |
| A talk that resumed within 250 ms asked for no reply, and its listeners expected nothing | It asks |
| For a minute after a queue or a pause, no talk asked | A small call still does |
| Guests and past lives made a call of seven search like a large one | Only members count, except on a shared radio |
| Spare copies drew a peer onto the relay, which made it send spare copies | They no longer do, and only a link that is silent shows a cut |
| An offered relay that did not work took all the audio | Until it is proven, audio goes the direct way too |
| The hub and a late member tried other relays than the one that they knew | Each question also goes through that one |

**Tests.** The checker now holds a bridged pair to `time`: see [its exceptions](../../crates/lab/src/check/exceptions.md). In the traps,
`two_sides_that_one_member_bridges_on_slow_links_lose_at_most_500_ms`. In `found`, `bridged_turns`, `bridged_large`, `one_way_at_a_press`,
`cut_in_a_breath` and `bridged_after_a_queue`. The last two rows of the table have none of their own. The first of them showed on seed 131031275 of the search.

**Cost.** On a path of over 110 ms, a reply for each bundle of a talk's first round trip, and at most one for each talk otherwise. One more packet of up to
1,150 bytes, and double audio for a round trip, whenever a link takes a relay. The wire is unchanged.

**What remains.** At 70 ms each way, a talk that begins just after the cut can lose 540 to 640 ms, since the question and the search take six trips.
When one split turns into another that is bridged, a pair can miss 840 ms (marked in `a_leave_is_not_taken_back_…`). A large call that has met a queue in the last minute searches slowly. In a camp of over 13, [a cut in a silence](path-that-fails-in-a-silence.md) costs up to 3.5 s.

**Failed tries.** Forgetting a queue after 2 s, and not 60, broke `no_multicast` and `large_no_multicast`. So did lifting those brakes, and checking streams, in a large call that has met a queue: its false alarms were what held the searches back. Sending frames again on quick paths too made a capped bridge
drop its own voice (`relay_starves_own_voice`).

**Not traced.** With these fixes, before the last changes of others, seed 2 of `radio/shared_radio` filled its radio and gave no seats from 14 s to the end. Seeds 1 and 3 keep every promise, and so did seed 2 just before them.

On the source that has both, seeds 2, 4 and 6 keep every promise, and seed 5 had not finished when it was stopped after 110 s of computing, which may be the same collapse.
