# Knocks, probes and resends had no common limit

Area: transport. Status: partly fixed.

**Found by** the review of failures on radios, and the fault search on HaLow. Traced by naming every packet on the simulated air.

**How it showed.** Fourteen on HaLow who restarted together offered the radio 150 to 300% for as long as the run lasted. Of 100 fresh
HaLow seeds of the search, 41 failed, and 18 of those broke `progress`.

**Cause.** Each knocker, link and call had a back-off of its own, and only their sum was too much. They were paced only behind an estimate
of the queue, which takes a standing queue for a longer route within 2.4 s. No kind of packet took over a third of the air. Beside the knocks:

- Every member showed its credential to every other at 50 a second, even to those who had restarted and had no seat.
- Every member with a request waiting probed the hub ten times a second, and the hub beat to two of them 25 times a second.
- Requests were passed to members who had restarted, and so could not propose.
- Every short message, and every lone shard, went twice.
- A signer stopped knocking, as it should, and then took the lack of answers for a reason to knock at everybody.
- What a full queue had dropped of a multicast went again to each listener separately.

**Fix.** One budget for the device, in `uplink/budget.rs`. A round trip earns one try where the air has been short, three where it is shared or
nothing is known, and eight elsewhere. Whoever decides on a try makes it, and then rests until the debt is paid. Shards, and downloads that compete,
have a window of bytes for each round trip. The rest for knocks that went by the estimated queue is deleted. Each point above is mended at its source.

**Tests.** `expel_no_multicast` in `found`, and those of `uplink/budget.rs`. `fourteen_on_halow_all_get_back_after_a_blackout` holds the blackout to `progress`.

**Met on the way**, as the new timing dealt new luck. Each is mended.

| Test | Cause |
| --- | --- |
| `camp_and_rest` | A leader in a camp sent each member outside it a copy of a proposal. After a queue, carriers now make those |
| `a_split_that_lasts_an_hour_merges` | A seeker that was told where the call is knocked elsewhere, if it had lately followed a stray. And the leader waited for a returner's side only if its history reached back to their seats |
| `channel_collapse_wifi_50` | A bug of the fix: the notice to the left out was withdrawn and given again without end. It is now withdrawn once |

**Measured** in the simulator, with other fixes landing in between. Of the 100 HaLow seeds, which the terms were chosen on, 37 failed at `402adaf` and 26 after,
and those that broke `progress` went from 20 to 8. `long_range` broke a promise on one seed of eight before, and on none after. `shared_radio` keeps every promise on seeds 1
and 2, but is worse: it takes 58% of the air, against 52% at `402adaf` and 49.6% at `8284b24`. It now misses its bounds on `on_air_ms.p99` (673 ms, where the release
took at most 449) and `remove_ms.p99` (615 ms) too. Frames take 122 ms at p99, against 96.

`late_view_locks_out` passed at `74c799a`, failed two seeds of eight at `402adaf`, before the budget, and fails one now. That is a step back, and is not traced.
`relay_starves_own_voice` failed three of sixteen at `402adaf`, and now has a gap of 740 ms on one seed of 24, where `74c799a` had none over 480. It is marked.

**Cost.** For a minute after a long queue, or any on a shared radio, a busy leader's death takes a beat to notice, and a lost short message
a round trip to mend. On a shared radio a credential waits its turn, so members show as guests for longer, and a notice reaches only those who have shown theirs. A guest who delays its replies can
make the air seem short, as it could make a queue seem to stand.

**Two bugs of the fix**, found by a tester with real processes on paths of 150 ms. For a minute after any queue, the sweep of the neighbours rested after
each turn, and those who had answered took every turn. A channel then took up to 50 s to open. It now rests only while a queue stands, and the addresses
that a pass owes go first. And a notice waited behind credentials, so a revoked device heard for up to 11 s. Papers now wait only on a shared radio,
and not while a revoked device has a seat. The tests are in `channels/slow_links.rs`, and both fail without the mend.

**A third,** found by simulating `scenarios/hard`. Sixty who all talk on 4 Mbit/s had gaps of 540 to 1,040 ms on seven seeds of eight, and none before the budget. Bisection
led to it, and switching off the rests of the links' tries mended all five seeds that were tried. Which try waited was not traced. Behind a wide cap of the device's own they no longer rest.
Exempting every cap broke `overload`, `overload_lifts` and an urgent press at 500 kbit/s. `.ci/run` simulates the scenario.

**Two more are open,** from the same tester. After a heal on paths of 150 ms, returners come back one by one, in up to 4.5 s. They are
[no longer told](returners-told-of-a-frozen-call.md) that the call is cut off. And in a multicasting call of 16, a bridge was found 1.2 to 2.4 times as late, before the last fixes of
bridges. The budget stays, because a radio that never recovered was worse.

**Tried in vain.**

| Try | Result |
| --- | --- |
| Strict priority, with a reserve for each kind of try | A seeker's own knocks starved its sweep, and it never found the call that had a quorum |
| All control paced by the round trip, or at a fixed pace after a queue | Closings took so long that people regrouped: 9 and 12 of 12 blackouts failed, against 5 |
| The tightest terms after any sign of a queue | A route that grew by 70 ms made a heal take over 500 ms |
| The window for a lone download too | 256 KB did not cross a slow, lossy path in 20 s |
| A doubt's first question waits like its repeats | The link counted as failing before it had been asked, and held its messages back |
| Marks that seek a cap, outside the budget | They took a sixth of HaLow, and three blackouts of eight broke `progress` again |
| No brisk beats at all behind a queue | A watcher that had met no queue probed, was answered late, and took over |

**What is left.** Replies, bulletins, pleas for a relay and the first round of each message are not in the budget, nor is a sweep of the neighbours
unless a queue stands: it keeps its own fixed pace. When five of eleven move on a Wi-Fi with no multicast, voice to their old addresses
and the pleas fill the queue in 200 ms, and searches then stop until it has drained (`radio_relay_search_move`). `radio_unseen_queue_rejoin` went from four seeds of eight to one, and has little margin on the rest.

The budget also kept audio on relays, so that [a full radio stayed full](full-radio-looks-empty.md), and [one stall](stall-taken-for-short-air.md) slowed joins on links with room.
In the one failing seed of `relay_starves_own_voice`, the bridge offers its uplink two to three times its cap for 600 ms before it holds anything back.
