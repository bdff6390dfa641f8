# Tests and checks that were made more lenient

A test that is changed after it fails may have been wrong, or may have been right. This is a review
of such changes by a model that wrote none of the code or tests. It read the diffs and the source at
`865bb38`, and ran none of them. The yardsticks are the [five promises](../README.md#what-it-promises)
and the lab's required checks, here called the contract. Where the earlier form was never committed,
only the present one could be judged.

**Not all are as strict.** None weakens the lab's check of one view, of decryption by the removed, or
of disks and nonces. Several weaken the checks of time and progress. Four matter most:

1. `rekey_ms` leaves out old-key frames between members who were dropped together, even once both are
   seated again.
2. One link that loses over half its packets stops the clock of `progress` for its whole call.
3. The test of an unknown thin uplink went from no lost frame to a gap of 500 ms, because the product
   got worse there. It has 36 members; at 60 the product is known to break promise 5.
4. The lab hands some stranded returners an invitation, so "the sides merge unaided" is not shown for them.

`scenarios/` holds the 13 required scenarios byte for byte, bounds included.

## The check from outside

The reasons are in [its own entry](promise-check.md#where-the-check-itself-was-wrong).

| Change | As strict? | What it could hide |
| --- | --- | --- |
| A woken member's span reaches back to its SIGSTOP | **Nearly.** Those frames were of views that seated it, and the count is now bounded | It counts frames and cannot name them. A few leaked ones could stand in for lawful ones that the socket lost |
| The old call's views count for 3 s after a regroup | **Yes** for promise 2, which is about one call's views | Someone whom the successor bars being played in those 3 s. A pair seated in both calls also gets both allowances |
| A committed view will do before the listener's own sync | **Yes.** Promise 3 is about reporting, and the bound from the speaker's view is untouched | Nothing found |
| `call --new` need not report its saved calls' views | **Yes.** It is hanging up, so it does not stay | Nothing within the promises |
| Two vote no, not three | **Yes.** The vote must still fail and remove nobody. Three yeses of six are tested apart | Nothing found |

One exemption there is wider than these: two peers on the far side of a split may play any number of
each other's frames until 11.25 s after the heal.

## The lab's checker

The rules are in [the report's manual](../docs/report.md#where-a-promise-is-not-demanded).

| Rule | As strict as the contract? | What it could hide |
| --- | --- | --- |
| On the air needs a lasting seat and its key (`db89956`, `7717458`, `687e969`) | **Stricter** for `on_air_ms` | Silence just after a first word counts as waiting, with a limit of 10 s, and not as a gap |
| A pair that only a relay joins is held to `progress` alone (`0609ab6`) | **Yes** by the letter, since a split parts it. Looser than before | Up to 10 s of deafness in a three-way bridge, in no figure |
| Deaf at the end means 25 frames, not 12 (`0609ab6`) | **Yes:** that is the 500 ms of promise 5 | A lasting deafness that began in the last half second |
| Pairs with no possible common key are outside `time` (`ca279e9`) | **No:** the contract has no such exception. Promise 5 allows it, as one of them has no healthy majority or is in another call | A gap of any length while one reaches no quorum, since `progress` is not counted then either. It stays in `gap_ms` |
| A rekey's limit runs only while its own call id is healthy (`ca279e9`) | **Yes** | Nothing found |
| Poor conditions linger; corrupt packets count as lost; a rough voter delays a rekey's start | **Slightly looser,** and within the intent | One exempt frame restarts the count, so a long gap that spans a short rough spell may pass |
| *Healthy* also needs a known view, no doubted voter, and syncs within 2 s; more devices count as blank (`d34f31e`, `db89956`, `c27bfed`) | **No.** It follows what the protocol can do, and partly rests on the peers' own records | A freeze that the protocol brought on itself is excused, and left out of `on_air_ms`. Read `frozen_ms` beside it |
| `progress` starts again when a fault hits the waiter | **No:** the contract restarts only a rekey's clock | A wait that repeated faults prolong. The sample still spans it |
| `progress` stands still while any link loses over half, or has an MTU under 1,280 | **No.** Fair to that link's peer, but it covers the whole call | One bad radio blocking everybody's joins, with no violation. It would show in `on_air_ms` |
| `progress` stands still for a joiner of a full call | **Yes** in intent: 128 is the limit | Nothing found |
| A stranded returner is handed an invitation | **No:** the contract does so only for a disk that lacks the call | A return that in the field needs a person |
| A machine's real power loss ends its peer's stay with its record | **Yes,** as far as evidence exists | A gap in its last moments |
| Views after the run are no evictions, and face the last network (`9c1323f`); a held-up leave is no eviction (`d620ca5`) | **Yes.** A test shows that a late minority view still fails | Nothing found |
| A member on no side counts as a path for `minority` (`2705112`) | **Yes:** it can carry votes, and certificates are still verified | Nothing found |

## Frames for companions

Since `9dbe8e4`, `Sealed::to_members` is false for every frame under a key from before the speaker's
present seat, and `rekey_ms` skips those frames. **That is not as strict.** The contract stops the
clock when a member sends its members frames only under the new key, and a companion that has been
seated again is a member. The design does ask for the old key until both are in, and the alternative
is silence. But a returner may use it for 10 s, where promise 5 says 2 s, and a companion that is
slow to get its key no longer shows through its speakers. The flag is also the product's own word.

The harm is bounded. The companion must itself still save the view in time if it stays. Secrecy and
nonces are checked on these frames too, and `remove_ms` and `drop_ms` count them.

## Links

| Change | As strict? | What it could hide |
| --- | --- | --- |
| The hold-down test became `a_direct_path_that_works_wins_however_often_it_has_failed` (`b3a2349`) | **Partly.** The hold-down is gone, so the old test could not stand. The bound on packets is about the same for each second | The old 400 ms bound on the gap was dropped, and the new test has none. `a_dead_relay_is_replaced` keeps 480 ms, but not on a flapping path |
| "Still broken" is 70 ms plus twice the delay, not 120 ms (`578b73f`) | **Yes.** It is still 120 ms for every older test, and 270 ms for the one at 100 ms of delay | Nothing near 500 ms |
| `spares_grow_with_length_and_loss` expects 4, not 5 (`04d471c`) | **Yes.** Worked by hand: three fragments at 10% loss fail with chance 1.8e-4 given four spares and 1.3e-3 given three, against the accepted 2e-4 | Nothing |

## Media

| Change | As strict? | What it could hide |
| --- | --- | --- |
| A recovered uplink gets 65 s to return to the mesh, not 40 s (`29a1903`) | **Looser,** but outside the promises. The bounds on gaps are unchanged | 25 s more of a second hop. Audio during the wait was never checked |
| An unknown thin uplink may cost one gap of 500 ms, where it cost no frame (`ee8d257`) | **No.** It is a [trade](media-topology.md), not a wrong test. The test with no loss is now told the cap. The new bound is promise 5's, and has not changed since | It has 36 members and one speaker. At 60 on 1 Mbit/s, [gaps reach a second](../docs/media.md) |

## Voice

| Change | As strict? | What it could hide |
| --- | --- | --- |
| The FEC test begins with 1 s of silence, since Opus makes no copy of a sound that was always there | **Yes** for speech: 15 of its 20 losses fall in the vowel, and the copy must beat a guess by 1.5 times | Steady sound gets no copy, yet `recovered` counts any single loss without looking for one |
| The benchmark's break is the time between real frames, not speech 20 dB too low | **Different.** The old measure gave false alarms. The new one reads the buffer's counters and not the sound | A real frame that comes out silent, and a gap before the first or after the last. A `recovered` frame counts as real |

## Traps

| Test | As strict as its trap? | What it could hide |
| --- | --- | --- |
| 24 of 40 hang up | **Yes.** One talks beforehand, but all 16 who stay talk from the hang-up on. It demands 1.5 s, no freeze and a clean report, with and without the leader | Nothing found |
| Two successors merge | **Partly.** Deadlines, both bars and 60 ms gaps are demanded. But everybody votes yes on every question, and since `e2222ec` a vote's error is ignored | What happens to the other call's bar if people say no, or nothing. The checker does not run |
| A day-long call | **Partly.** Timers and memory see 24 hours, but both members are silent except for a moment each hour | Whatever grows or wraps with frames: a day of speech has 4.3 million. The checker does not run |
| Transcripts omit installs of older views (`adc3fcc`) | **Yes** for the trips and votes that they show | The filter covers every peer, not just the joiner. A member going back a view is left to the `disk` check |
