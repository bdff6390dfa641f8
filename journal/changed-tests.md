# Tests and checks that were made more lenient

Area: testing. Status: measured.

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

The first, second and fourth have since been [made strict](#the-checker-made-strict). The review is kept as written.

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

The rules are in [the report's manual](../crates/lab/README.md#where-a-promise-is-not-demanded).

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
| An unknown thin uplink may cost one gap of 500 ms, where it cost no frame (`ee8d257`) | **No.** It is a [trade](media-topology.md), not a wrong test. The test with no loss is now told the cap. The new bound is promise 5's, and has not changed since | It has 36 members and one speaker. At 60 on 1 Mbit/s, gaps reach a second |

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

## The checker, made strict

Each rule marked **No** above was tightened, with a test on a made-up history. An exception stayed
only where no system could do what the contract's letter asks.
[The report's manual](../crates/lab/README.md#where-a-promise-is-not-demanded) gives each with its argument.

The count is over the 13,739 seeds of up to 12 peers below 15,400. With every tightening 31 failed.
Each failing seed was then replayed under the checker as it was before and after each change.

| Tightening | Commit | Seeds that only it fails | What they show |
| --- | --- | --- | --- |
| Old-key frames to a reseated companion count in `rekey_ms`. The record names each frame's seats, and the checker decides who is a member | "Count old-key frames to reseated companions" | 0 | |
| A link that loses over half, or is narrow, excuses only its peer and those who need it for a quorum | `ca0f282` | 0: the search stops at 30% | By hand: a leader whose path takes only 600 bytes is heard, gets no request, and blocks every join for ever. Loss of 60% or 90% at the leader or another member did no harm |
| A slow disk can write. Only `progress` is excused, from 5 s | `983ea22` | 0: the search stops at 800 ms | By hand: if the quorum needs a voter whose syncs take 4 s, two members duel and a dead peer is not dropped in 28 s. At 2.5 s all is well |
| `progress` adds up across faults that hit the waiter | `29b3906` | 0 | |
| An invitation only where no address on either side works | `9677ba3` | 1 (7289) | The director's own error, since mended: it counted as known a member of a view that the peer never saved |
| A vote to expel freezes a call only if it may have won | `57b6398` | 0 | |
| A view counts as known where a quorum's votes for it are at hand | `565c8c0` | 0 | |
| Pairs in different calls are held to `time`. A drop excuses a gap only once it is known | `2b5fa78` | 4 (7847, 9076, 11959, 15372) | Gaps of 520 to 1,100 ms in runs with a regroup. In 9076 the parent regains its quorum while people follow |
| A leaver that lost its record is a blank voter | `30c84d4` | 5 (6481, 10927, 11970, 12000, 14360) | It runs and can be reached, but gives no vote, and the call freezes for good |
| Forgetting a call in which one knows of a seat excuses no freeze | `6d3d445` | 0 | |

One more seed, 12907, failed only with the last build, whose product also differed. It was not traced.

So the review was right that the exceptions hid things, but not about which. The one that it put
first hid nothing in these seeds. The worst was a line that it did not single out: a device that had
hung up and lost its record had no vote, which called a lasting freeze unhealthy and so excused it.

**A tightening that was wrong.** The first try made a device blank only if it forgot the call after
its seated incarnation began, and never if it had known of that seat. Two of 3,911 seeds failed, and
in both the device was lawfully blank. One had restarted before learning of its new seat, so its mark
still stood (2308). Two others had given up the record on following a regroup (3484).

**Where the lab was wrong.** Four seeds ended with "the run stopped while", which is no verdict.

| Seed | Cause |
| --- | --- |
| 9914 | A crash brought back the record of a call of one beside its successor's. The checker took it for a live call, and waited for a leave from it |
| 44292, 78273 | The director stopped because the call that the name meant was frozen, while a relative was at work |
| 6481 | The director allowed 50 of the last round trips, and the checker 50 of the longest |

**Still looser than the letter.** One frame under rough conditions restarts the count of a gap. A
frame's seats are those for which it was first encrypted, so a later replay to a laggard is not
counted. Like every record, that list is the peer's own word.

## A second review

Another model, which also wrote none of these, read each later change to a checker, generator or director.
It read the diffs and did not replay the seeds. None weakens the check of one view, of secrecy in the lab,
or of disks and nonces. `scenarios/` is unchanged.

| Change | As strict? | What it could hide |
| --- | --- | --- |
| A second call is held to the limit on bad disks (`977274c`) | **Yes,** within the design: no rule survives with every disk old | That limit itself, which the threat model states |
| A leaver that lost its record votes (`30c84d4`), unless a restart took it (`c32416e`) | **Stricter** than before both. The exception is a device that cannot know of the call | A lone restarted leaver, which has nobody to harm. The test kept its failing half |
| A run waits for a live relative, and for the slowest round trip (`827e9ff`, `7fa9200`) | **Stricter.** Runs that gave no verdict now give one. The checker's limits are untouched | A leftover record of a call of one is ignored, but only beside its successor's |
| An invitation only where no address works (`9677ba3`), judged by the saved view (`466ab39`) | **Stricter** than before, though still more than the contract hands out | A peer whose former company is all down gets help only if it has moved too. Nothing found |
| Pairs in different calls are held to `time` (`2b5fa78`); old-key frames to the reseated count (`03c979f`) | **Stricter** | Frames that are excused for want of a key no longer end a gap, which is right |
| Leading on a person who hung up (`c1fe507`) | Adds a test, and changes none | |
| A vote across a one-way split counts (`8390436`) | **Yes.** Only in the open direction, and only if it was saved. Two of the test's three cases must still fail | Nothing found |
| Two who never shared a key are outside `time` (`5e518b6`) | **Looser,** and right: promise 2 forbids them a key | A slow merge after either restarts, up to the 10 s of `progress`. It stays in `gap_ms` |
| The last view is that of the peer's own call (`10091aa`) | **Yes** | Which call that is, is the peer's own word |
| A simulated disk that recovers hurries its queue (`42d9d48`) | **Milder faults,** but those of the lab's real disks | Several slow syncs in a row are still played while the disk is slow |
| The cut-off and old disks get a ticket when no address works; opponents accept a bar in a merge (`245cd35`) | **Looser.** Without discovery no system could find the way. The second look before stopping is stricter | The search no longer plays a merge in which people spare the other side's barred. A trap now does: `calls_stay_apart_if_the_winners_people_spare_somebody_whom_the_other_bars` |
| A peer that is told to get a relative's ticket gets one (`dc0158e`) | **Looser.** The product asks for a person here | Such merges do not happen unaided, and the search does not count them. A wrong refusal is hidden only if a relative exists |
| A member of one relative is no bridge for another (`fa5d2c3`) | **Slightly looser,** and has no test | One flag serves all relatives, so a split in one also excuses a bridged split in another |
| From outside: an old call is heard for up to 15 s, for a speaker who stays behind (`9c45856`) | **Yes** for promise 2: those views seat the listener. It is the product's documented overlap | Somebody whom the successor bars being played in that time |
| From outside: no view is demanded of a peer that reports one of another call (`9c45856`) | It was **looser** than its reason, and now covers only a channel's seeker and a member that has moved | A device that is up, and never gets its first view of one channel while it enters another |
| From outside: the log's talk may be off by 2 s for each stretch or life, not 1.5 s for each stretch | **Looser,** and outside the promises | A short stretch of talk missing from the log |
| A ring's client is ended by SIGTERM, not SIGINT (`3677875`) | **Yes.** It handles neither, and a shell's background jobs ignore SIGINT | Nothing |
| The drill of two and two starts as one call (`60be44f`) | **Yes.** Its cut had leaked, and its assertions stand | Nothing: another drill starts all at once |
| Old-key frames that begin after the sender's stay are left out (`46e7b4f`) | **Yes:** the promise is about members who stay | A cut-off member going back to an old key shows in no figure. Secrecy is still checked on those frames |
| Finished writes are matched in order (`e8f5dad`) | **Stricter,** with a test that must break | Nothing found |
| A test of a rule that was taken back is replaced (`ce07013`) | **Yes.** Both demand one call in the end | A needless move out of a call that has recovered |
| From outside: the next call counts for 2 s before `moved` (`3ffa895`) | **Yes** for promise 2: only while the speaker's view there seats the listener | Nothing found |
| From outside: a tablet that a merge leaves behind need not be told (`c869ed9`) | **No.** The check was right, and the product falls short. The new claim that its tickets admit nobody is a gain | That the tablet stays cut off with no reason given. It is a stated limit, and still open. The first claim has been put back, and fails |
| A record may be born 5 ms before its restart (`078a7f3`) | **Yes.** It only says which life a record is, and changes no limit | A life of under 5 ms whose successor left no record would be taken for that successor |
| From outside: the forgery of early frames alters every line, not the first | **A coarser** proof that the judge can fail. No judge changed | A judge that is blind to a leak of one second |

## A third review

A third model, which wrote none of these, judged the changes since `09203b5`, and some older ones. It read
most as diffs and the rest as their authors' notes and the present source. Where it tightened a rule it ran
the result. `scenarios/` holds the required files byte for byte.

### Made strict again

| Change | What was wrong | Now | What that showed |
| --- | --- | --- | --- |
| A call was unhealthy while any newcomer of an unfinished vote was gone (`bbbdff9`) | The contract calls it healthy. Only if the missing and the blank are a majority of that list can it have gone on unseen | Only that case is excused (`0d0a771`) | **A fault of the product:** three who black out while a fourth joins stay frozen. It has an ignored trap. No seed below failed by it |
| A member for which nobody has a chain was handed a ticket (`2b35386`) | The contract hands one only to a disk that lacks the call, and the sides must merge unaided | It gets none | **A fault of the product:** 5 of 2,672 seeds never merge, one of them after only 25 views. They are 600280, 602246, 602354, 603485 and 603743, at `983e8bf` |
| One flag of bridges for all relatives (`fa5d2c3`) | A split in one excused a bridged split in another | Each call has its own. A test fails without that | Nothing |
| From outside: a full disk was a disturbance, and its member had to be unheard | It demanded a fault that is mended | It must be heard, with no gap. Only its `view` lines are excused | Nothing |
| From outside: any two on one side of a split could play any number of each other's frames | No bound, and no need to have shared a view | They must have shared one since the split, and the count is bounded | Nothing |
| From outside: the forgery of early frames altered every line (`9f4be98`) | It hid that the judge was blind whenever the first line listed nobody | The judge takes the first line that lists anybody, and the forgery alters only that | Nothing |
| From outside: marks were stripped from voters' names (`6e03f8d`) | The log's names are bare again, so it only hid a return of that fault | Taken back | Nothing |

The check from outside was run with these rules on six of its stories, those with splits, a regroup,
expulsions, a lost tablet and a full disk. Everything held.

### Still looser

| Change | Why it stays for now |
| --- | --- |
| The slice of the search excuses time and progress on channels, radios and tight caps (`26792e2`, `d07314a`) | The product failed them at `983e8bf`. `muster lab search` excuses nothing. Both branches should go |
| A pair who moved within a second is outside `time` (`26792e2`) | Right with no multicast: nobody has an address. On a radio that carries it a design could do better, and the checker does not know who shares one |
| A peer that is told to get a relative's ticket gets one (`dc0158e`) | Without it, somebody expelled there could return as a new device. Such merges are not unaided |
| From outside: the old call counts for 3 to 15 s after a move | It cannot see whether the speaker knows of a bar. The lab checks that |
| From outside: the tap looks for audio only among unicast | Multicast goes to everybody, so only the lab's tries at decryption cover it |
| Two tests of trees kill fixed seats, where they killed a known forwarder (`34ba435`) | The bounds are the same, but nothing asserts that those seats forwarded |

### As strict

| Change | Why |
| --- | --- |
| Tests of old keys for laggards, the all-members quorum, blank marks, tombstones, trust and fingerprints were replaced | Those mechanisms are gone. Each replacement demands that no old key is used, no view is decided twice, or no false view is believed |
| A blackout ends under a new id, in the traps, the commands and on real networks | The contract allows it, and each test demands the move |
| A cut-off person takes the offer, where the microphone followed by itself (`076394f`); an unverified call is confirmed (`628f54d`) | The old behaviour was a leak, and the contract's people press on the call that is offered |
| A channel's call of the barred alone is not healthy (`01e0a86`) | Otherwise progress would demand a leak |
| A bar is known only from a call with a record or a seat (`ce443ac`), and not from a side call | A stranger's word must not make lasting bars |
| Late drops are apart from false evictions (`1ad3d7c`) | It is the contract's rule |
| Old seeds are played from files, and rare paths have named traps | The same schedules, or a directed test in place of luck |
| Forgers hold a stolen seat key, and the model drives the real code | Stronger forgers than before |
| A laggard hears before it borrows; a pipe writes silence before the recorder's seat | Same bounds. The old set-ups needed a fault |
| Links send no heartbeats, so their tests probe, and count marks apart (`2294273`, `ef97f1b`) | Same limits, and new ones on idleness and bytes. A broadcast may take one round trip more, by design |
| From outside: a mover's seat in the next call counts for 2 s (`3ffa895`), and the bytes of version 2 | Only while the speaker's view seats the listener |

### Loosened by the reviewer

One rule, which two later reviews judged. Seed 603667 broke `secrecy`, because a closing moved a microphone
to a view that seats a barred member. But the speaker had signed that closing, had shared its last view
with that member, and knew of no bar: both who knew had lost it with old disks. So the rule against unasked
moves now passes over the seats that a closing gives. A speaker that knows of the bar is still caught.

## A fourth review

A fourth model, which wrote none of these, judged the changes that came with the new radio design and with side calls.
Where a limit had been widened it put the old one back, and ran the test. `scenarios/` holds the required files byte for byte.

### Made strict again

| Change | What was wrong | Now |
| --- | --- | --- |
| A tree's test killed four fixed seats (`ada7d32`) | Nothing showed that they forwarded | Each of the 35 listeners dies in turn, with the same 60 ms |
| A regroup beside a side call got 3 s, not 1 s (`c4013af`) | It did not need them | 1 s |
| A laggard's filter tells frames from keys by length (`ada7d32`) | Had it dropped the frames too, the test would have passed with nothing to hold | 200 bundles must arrive |
| From outside: the deaf leader lost only unicast | Since calls multicast, it was not deaf | It loses both |

### Looser

| Change | Why it stays |
| --- | --- |
| An unknown thin uplink may lose 200 ms of its first word, where it lost nothing (`2a69890`) | **The product got worse,** and loses exactly that. It is within promise 5. Strict again since `d615967`: it loses no frame |
| A trap's gap leaves out up to 60 ms of waiting for a bundle (`ada7d32`) | That is the contract's measure, which counts frames not played. But the allowance is the largest of the last four bursts, so a repair earns it too. Without it only the call of 60, whose bundles hold four, changes its result |
| A listener is served directly if a quarter of its frames come in one hop's time, not half (`ada7d32`) | A bundle delays the others, and two tests fail at half. A speaker that forwarded most bundles of one frame would pass as a mesh |
| A tree's dead forwarders are six fixed seats (`ada7d32`) | Forwarders change with each bundle, so any seat is one. No test asserts that |
| Side calls are outside `time` and `progress` (`c4013af`) | The contract judges both in each call that has a quorum. Only `mute_ms` shows a slow side call |
| The rule against unasked moves passes over speech from after the move or before a hang-up (`fadcd1c`, `a7bb386`) | Right: such a person has acted. It came after failing seeds, and a test now shows that the rule can still fail. It misses somebody who spoke only in a call between the press and the last |

### As strict

| Change | Why |
| --- | --- |
| The rule against unasked moves passes over a closing's seats (`90d6ca8`) | `Closing::is_valid` seats only members of the closed view, and all of them sign. Later seats, and a bar that the speaker knows, are still checked |
| That rule follows closings and votes since the press (`a7bb386`) | It asks the call that the speaker was really in for its majority |
| A seat in the call on offer counts as live (`58fc01e`) | Being heard is demanded apart |
| The media rig sets presence and reads a frame's header; the link rig reports stalls (`34ba435`) | The header is the key id and counter. But a rig that reports stalls for media cannot see media fail to: [the check from outside](promise-check.md) did |
| An introducer's datagrams are counted, not its port's packets (`a39ccc9`) | One talker in bundles of four is 125 in that time, against a bound of 25. What the introducer sends is no longer counted |
| A mark's first whole frame is 25, not 23 (`56180df`) | The two frames are stamped as old, and a trap checks who gets them |
| Those who are up open their channel (`c4013af`, `d34cf17`) | The requirement changed. The later assertions stand |
| A side call after a blackout got 6 s, not 4 s (`2efcf89`) | It was looser, and has had 3 s since `7da7b96` |
| A chain is lost after 100 turnovers, not 30 (`9148457`) | 30 no longer lose it, which a new test demands |
| A transcript omits "chain handed on" (`42a0cbe`) | Another test demands it |

### Changed by the reviewer

[The fifth review](#a-fifth-review) judged these. Each is in the check from outside, whose claims had outlived the design.

| Was | Now |
| --- | --- |
| A blackout keeps the call's id | It ends in one call, whose id is new |
| `up` opens no channel, and no call at all exists before a ring is answered | Those who are up open their channel, and no other call exists. The claims about audio are unchanged |
| A speaker with a slow disk is heard only once it reports the view | From when anybody reports it, as with a full disk |
| A restarted peer plays nothing before a newer view | Except the members of its side call |

## A fifth review

Model-reviewed, by a model that wrote none of these. It read every change to the checker, the search, the director and
the tests from `bc75c14` to `85d3e4a`. It ran no search, and neither of the checks with real processes. No file in
`scenarios/` changed, and the required ones still match byte for byte. No existing trap's seed, timing or limit changed.

### Looser

| Change | Verdict |
| --- | --- |
| A closing's successor owes the closed view's bars, not its founder's (`66e64da`) | **A limit of this design,** not of all. A device that only the founder knew to be barred gets no seat from the roll, but may come back and hear the others |
| A move's quorum may be that of when it was seconded, and movers count (`66e64da`) | Fair: the first to go take the quorum with them. But the moment is the peer's own note, and the checker does not limit its age |
| No closing is owed while a voted or proposed list may have gone on (`029bc13`, `bc47728`) | [The argument](closing.md#a-newcomer-who-never-returns) holds if one old disk must not fork a call. The contract's `progress` asks for more |
| Following a closing of one's own call needs no press, if the closed view seated the barred listener (`43b5dd2`) | **A choice,** made after a failing seed: a design could ask for a press. The speaker knows of no bar, and a speaker that does is still caught |
| The lab hands over an address if all moved within 3 s of the loss, not 1.5 s (`029bc13`) | **Wider than no design.** It follows how slowly this one notices a cut, and covers a peer that had 2 s to learn the new addresses |
| The thief spares all who have no view (`ede00bf`) | **Wider than its reason,** which covers only those whom the thief itself leads in. It still lies to more than at `bc75c14` |
| A test of a restarted member's return within 400 ms was deleted with its mechanism (`4e0116c`) | Both were minutes old. Nothing tests that figure now |
| Packets on a real kernel are counted for 10 s, not 20 (`7418bf1`) | The limits are the same, and it now runs by default. The switch's querier was mended in the same commit |

CI's slice still excuses `time` and `progress` on radios and capped links. That is older, and is about what the product does, not what a design could.

### As strict, or stricter

| Change | Why |
| --- | --- |
| Side calls leave `check/changes.rs` for a check of their own (`3ad0581`) | Stricter: the same limits, with tests on both sides of each |
| A speaker owes a relative nothing before its press (`029bc13`) | Secrecy forbids those frames |
| The last member to hang up is blank; a side call's seat is no way back; a view seats one incarnation | Each mends the checker's picture |
| Leavers and the barred are no way back for one who has lost every address | They have forgotten the call |
| A dropped member may carry votes; a drawn key may name a view that seats the barred (`43b5dd2`) | Only votes that were cast, and only a key that the barred was neither sent nor given. Tests show that both rules still fail |
| A listener's patience is 20 ms, not 10 | It pins a setting. The scenarios bound the delay |
| An unknown thin uplink loses no frame; the model has modest members; a run waits for a leave in a relative | Stricter |
| The four claims of the check from outside | `up`, the slow disk and the side call follow the design. The last two excuse by name and for a whole story, so a few wrong frames of that speaker could pass |
| The rule against unasked moves passes over a closing's seats | Agreed, for the fourth review's reason |

### Made strict again

| Change | Now |
| --- | --- |
| The test of cut-off SFrame headers went with our own parser (`286b418`) | The library's parser gets every first byte at every length |
| "One call with a new id" also held for one new id beside an old one | It demands one id. The claim before it already implied that |

## A review of the store's and the log's tests

Model-reviewed, by a model that wrote none of these. It read the changes since `8284b24` and ran the tests.

| Change | As strict? |
| --- | --- |
| Damage to the notices of format 1: every bit is flipped, and cuts have a test of their own (`f1c25b0`) | **Stricter** for flips, which were one a byte. **Looser on purpose** for cuts: refusing a torn last line was the bug. Only that line may be lost, and it is reported |
| The spreadsheet roster no longer has `med-1 log` or `LOG MED-1` (`d493217`) | **The requirement changed.** They have the shape of `not CMD-1`, and the manual never listed spaces. Spaces are still tested, with a known `LOG` |
| Its `x` under a blank last title moved to a first column (`d493217`) | **Yes.** The old form is now demanded to be refused. A column of remarks needs a title, which the old manual did not ask |
| The store's disk in memory can be full, unreadable, or fail a sync (`f1c25b0`) | **Yes.** The modes are off in the older tests |
| A cut in the log is noticed only in an older file (`1c148fc`) | **Yes** there, and it now tells the two lines apart. **Looser on purpose** in the newest, where a crash leaves the same bytes. The lines before the cut are still demanded |
| The terminal's test waits for the dial sheet before typing a name (`7fe5e26`) | **Slightly looser.** The assertions stand, but `c` and a name in one burst are now a paste, and are ignored with a message |
| CI installs its packages before the tests (`8d65e25`) | **Yes.** No check was dropped |

## A review of what changed with the end of side calls

Model-reviewed, by a model that wrote none of these. It read every test, scenario, rule and check that was changed or
deleted from `8284b24` to `546b7ba`, and `b3f63c5` and `0ea1e28`. It ran the lab's tests and the search, and no check with real
processes. Two requirements changed: nothing happens unasked beside a frozen call (1), and a seated speaker sends nothing
outside its newest view (2). Of `scenarios/`, only two comments changed.

### Made strict again

| Change | What was wrong | Now |
| --- | --- | --- |
| `time` leaves out any listener whom the speaker's newest view omits | Right by 2, but it was the only thing that failed a false eviction. It also took a view of any relative or earlier life as the newest, and excused leaving a listener behind in a merge | A false eviction breaks `time`. Only this life's view of its own call counts, and a listener in a relative has the old rule |
| `check/removed.rs` passed a frame if any copy of it was allowed | A copy sealed with no seat was allowed to everybody | The copy's own view must seat the listener |
| `check/unasked.rs` took any act as consent | A refused Regroup counted. For a device that held no call, so did any act of that life. A device that was barred later owed nothing before | None of those counts |
| Two drills got 10 s to talk, and 1 s more to be one call | They had 10 s in all | 9 s and 1 s |
| A regrouped minority's return got 5 s, and 1 s more | It had 5 s in all | 4 s and 1 s |

### Looser

| Change | Verdict |
| --- | --- |
| `split_and_restart` need no longer meet its `merge_ms` of 3 s | **The product got slower,** by 1. The file keeps the bound, and takes 5.5 s |
| `teams_adrift` gets 2 s more on both `mute_ms` bounds, and the tests of those left out 5 s for 3 | The cost of 1: a second for each of two taps. The file keeps its bounds, and misses that of the 99th percentile on two seeds of six |
| A regrouped minority's gap may be longer by the time that its microphones were closed | That time is bounded, and follows from a bar |
| `no_chain` demands an offer and one regroup, not to be heard unasked (`b3f63c5`) | **A limit,** rightly chosen: with no chain, that would take a view on trust. But it allows 15 s to be told, where others have 3 |
| The old disks' race gets 3 s for 2 (`0ea1e28`) | Stricter in its subject, which it never met before. The clock now starts after 1.3 s of held packets |
| From outside: a listener that is seated all along may play a second's frames late | It can hide no frame from outside a seat |

### As strict, or stricter

| Change | Why |
| --- | --- |
| `check/sides*`, their four tests, and `channels/sides.rs` are gone | So are side calls. A regrouped call is under every rule, which side calls were not. The incidents are in `left_out.rs`, which demands being told, staying apart, and one act |
| `known_bars` no longer passes over what a stranger was shown, or a side call's bars | Stricter. The filter is gone |
| The lab's people regroup on a channel, and a press follows only for one who has no voice | By 1. The rule against unasked seats is new |
| Five tests of companions, and a minority's gap at the heal | By 2. Each now demands silence to the unseated, and every other frame |
| Two tests of lost tablets | Stricter: the tablet must not hear those who have the notice |
| A device that only listens no longer follows; the side call's tests of commands, the page and from outside | By 1. Each demands the telling, no audio before the act, and audio after it. An urgent press is still demanded in the log |
| The slice asserts that `failures` is empty; from outside, a skip fails, a majority must be in reach, and companions are excused no frame | Stricter |
| Repeats are known by life, not by sound; the closing's model has unheard members | The same demands, and more. A bound on lives replaces the test of idleness |
| The damaged record is only `*.call`; formats 2 and 3; a later version is 4; the ring's statuses; the crowd's names | The same demands, or more |
| The checks of real networks must catch their forgeries | Stricter: none was demanded there |

### Changed by the reviewer

[The next review](#a-review-of-the-reviewer-and-of-the-last-fixes) judges these.

| Stricter | Test |
| --- | --- |
| A false eviction, a fork alarm and a twin alarm with no thief fail a run | `check/tests/figures.rs`, `oversights.rs` |
| A run that would end frozen has its people regroup, and must end in one call | `oversights.rs` |
| A path is too narrow for the promises under 576 bytes, not 1,280 | `oversights.rs` |
| Simulated speakers count their frames from 0 at each start. Another model wrote that, and the reviewer read it | `traps/moves.rs` |
| A fault at another peer no longer starts a rekey's 2 s again | `promises.rs` |

| Looser | Why | Scenario |
| --- | --- | --- |
| An eviction counts only if the seat was in use, and not if a voter could not reach it | Of 1,662 seeds about 50 reported one. The eleven that were opened were leaves, movers, restarts and one adopted vote | |
| A rekey waits while a member has no address that works | No design could reach it | `lab_everybody_moved_2` |
| A sleeper has lost touch from when it slept, and one who is returning or joining is helped like one who is cut off | The same | `lab_everybody_moved_1` |
| A speaker that knows a seat to be barred is outside `time` | A limit of this design: its microphone is closed | `lab_barred_listener_2` |
| A pair is outside `time` once one has gone on in a relative, and their old call seats only the other | By 1 and 2 they have no key | `parted_relatives_2` |
| Nobody waits for a peer that needs a new seat and has a full disk. Its person takes the offer again once there is room | It cannot save the view | Seeds 94001139, 94001644 |
| A call that a device enters and ends in one instant is not held | Somebody had hung up and asked again, and was led to a successor just as their leave was taken back. **Made after CI's seed 74 failed** | Seed 74 |
| A frame is held against each view that was its speaker's newest in those 100 µs, not only the first and last | A waking speaker installed three at once. The timeline shows the frames sealed and sent under the second, which seats the listener, before the third. **Made after seed 600870 failed** | `three_views_at_once` |
| A member whom a closing released has no vote in the closed call | It has forgotten the call | `lab_released_member` |
| The lab hands over only the ticket that was asked for, and no old ticket for another call | It made people hang up on their own call, and swap for ever | `lab_hangs_up` |
| A seat is not unasked if it was requested while the device held that call or none, or seconded before it was live in its own | Each gave a false alarm: seed 93005095, 659 s of churn on a channel, and three merges at once | |

## A review of the reviewer, and of the last fixes

Model-reviewed, by a model that wrote none of these. It read every test, scenario, rule and check that was changed from `546b7ba`
to `551e6d9`, and ran no check with real processes. `scenarios/` is unchanged. "Sabotage" is a defence that was switched off for one run.

| Made strict again | What was wrong | Now |
| --- | --- | --- |
| The last keepers' chain got 10 s after the heal, for 3 (`990cb93`) | No cause: it takes 2.3 s | 3 s |
| The new test of a channel with no chain allowed 10 s to be told | By 1 it is 3 s. It takes 2.4 s | 3 s |
| `split_and_restart` missed `merge_ms` with no mark | Nothing allows that miss | Marked, against the bound in its file |
| A call that is entered and ended in one instant is not held (`bb66ce4`) | It was argued for somebody who had hung up, and granted to all | Only after a hang-up. Seed 74 passes |

| The checker and the lab's people | Verdict | Shown by |
| --- | --- | --- |
| A seat that was asked for while free, or seconded before its call was live | **Right:** a request cannot be recalled | Tests in `check/tests/unasked.rs`: a later request, or a second with no quorum, still fails. So does CI's slice if regroups are no acts |
| Any view of those 100 µs may be the speaker's newest (`6bc4dd3`) | **Right:** the record is no finer | A view of 5 ms still forbids its frame. With seated speakers sending to companions (sabotage), the slice fails on `secrecy` |
| Nobody waits for a full disk that needs a seat (`9d320ed`) | **Right:** it cannot save the view | A seated member with a full disk must still hear a newcomer |
| A rekey waits for an address | **Right** | It still fails if one member stayed put |
| A speaker who knows a seat to be barred is outside `time` | **Looser than promise 5,** and listed as a limit | A bar that has no seat excuses nothing |
| An eviction counts only for a seat in use, and in its voters' reach | **Stricter** as a rule, since none failed a run before. Looser as a figure | One who believes itself cut off still counts |
| A pair whose old call seats only one; a member whom a closing released | **Right,** by 2, and since it has forgotten the call | Read |
| Tickets for sleepers, returners and those put out of their own call; only the ticket that was asked for; Regroup when nobody has a chain | **More help,** each of which a person would give. The last follows from 1. A device with nobody at it gets none | Read |
| Speakers count from each start (`696a234`) | **Stricter.** Four bytes of a frame now carry that start, and damage to them still breaks `integrity` | With lives ignored (sabotage), the test in `traps/moves.rs` has a gap of 996 ms |

| Tests | Verdict |
| --- | --- |
| `teams_adrift` | **Within what 1 allows:** two seconds on each of two bounds, and no more. It passes on seeds 1 to 8. The changelog gives the cost |
| `mic_pipe_squelch` left CI | **Looser, with cause:** it fails by chance, so it can bear no mark. The pipe and the encoder each have a test, and the encoder's open fault is marked. Nothing in CI plays the two together through `sox` |
| Junk knocks are measured from a host's second | **As strict.** The last 500 must each cost just that. With no limit on tries (sabotage), it fails |
| `no_chain` with real processes | As in the last review. It still allows 15 s for the offer, but the simulator now demands 3 s to be told |
| An offer at a heal may also be one that stands | **Looser in its subject:** it no longer proves that an offer was withdrawn, since that flicker is mended. One that is withdrawn is still taken first, and the limit is the same |
| Whoever remembers a bar waits for its seat before `talk` | **As strict.** Every assertion stands. A `talk` in the moment before the seat is no longer tried by chance |
| `only_the_barred_finds_it` lacks one mover of its seed | New, so nothing was lost. But it once had a gap of 560 ms, which no fix was aimed at |
| Marks that were removed in `found` and `checks/faults` | **Stricter.** No scenario's file changed. `camp_and_rest`, `first_word` and `cap_not_found_channel` pass on their nine seeds, and were seen to fail on about one other in eight |

**Changed by this reviewer, after a seed failed, and judged below:** [a move that was seconded across two splits](bugs/move-seconded-across-splits.md).

## A review of the pipes, the log and the last marks

Model-reviewed, by a model that wrote none of these. It read every test, scenario, rule and mark that was changed or deleted from
`551e6d9` to `c6e5d78`, and the rule of `5512243`. It ran nothing. No seed, bound or file in `scenarios/` changed.

| Change | Verdict |
| --- | --- |
| A move counts if a member with a quorum seconded it in the 5 s before (`5512243`) | **Looser, with cause,** after a seed failed. The mover's own move must still be carried, and 5 s is how long it asks. `check/bars.rs` shares the rule, so it excuses such a mover too. Neither the bug's entry nor its test covers that |
| `cap_not_found_channel` and `first_word` are marked again (`0cfb5cb`) | **Looser.** Both passed unmarked at `551e6d9`, and were marked at `546b7ba`. Their files are unchanged |
| `a_pipe_s_backlog_stays_out_of_the_next_call_...` gives its backlog an arrival before the change of call | **Looser on purpose.** Old sound was kept out for 2.5 s, whenever it came. What a source holds back across the change now goes to the new call |
| The named pipe's leftovers are written in real time, before the recorder starts | **Slightly looser,** to share a body with the unnamed pipe's test. Leftovers from after the recorder's start are still dropped, but no longer tested here |
| The damaged step's test damages two, and counts 10 views not shown, for 11 | **As strict:** the same rows are demanded, and one damaged step must now hide only its own. Its guests no longer share a name, so namesakes beside damage go untested |
| `bridged_far.toml` is deleted | **Stricter.** No list ran it. A marked trap measures the gap on the same network |
| `false_hold_2`, `radio_unseen_queue_restart` and `relay_starves_own_voice` lose their marks | **Stricter.** `camp_and_rest` and `teams_no_multicast` were marked in between, and are unmarked again |
| `leader_cut_no_multicast`, three scenarios in `stuck.rs` and six other tests are marked | Each is new, or was in no list. **No scenario that was unmarked at `546b7ba` is marked now** |
| The other uses of `target_of` and `Intake::pop`; the full disk's set-up; the log's `spare`; a roster's new row | The same demands, or more |

## The tests of `bc71fc4`

Model-reviewed, by a model that wrote none of them. It read the commit, and ran the lab's tests at a later one.

| Change | Verdict |
| --- | --- |
| `a_vote_to_expel_goes_on_though_all_who_have_answered_restart` was marked | **The product got worse,** on purpose, and the README said so. The body and limits were unchanged, and the reason named the one assertion that failed. It has [been mended](bugs/expulsions-forgotten.md) and unmarked since |
| The full disk's test was marked under another title | **As strict.** The body and reason were the same, and the README's line covered both |
| `a_vote_to_expel_that_failed_while_its_askers_were_off_does_not_come_back_with_them` | **Stricter:** it is new. It looked only for open questions after 3 s, so it also needs its `becomes_call_of("0-4")`, which shows that nobody was expelled. It could not fail while nothing was saved, but guards the mending |
| `lab_unsaved_successor` was added with a mark | **New, and rightly marked,** though its cause was then a guess. The mark's reason would also have hidden a true unasked move on that scenario. [The alarm was false](bugs/checker-and-an-unsaved-successor.md), and the mark is gone |

## Changed with the last review of the checks

The model that wrote these has not judged them.

| Change | Direction |
| --- | --- |
| From outside, a backlog is excused by the seat of the second before | Looser for a speaker's first report, and stricter at a reseating. [A forgery shows both](bugs/two-false-alarms-from-outside.md) |
| `tablet_in_a_split` demands no unicast audio to the tablet, and that the others talk on, where it demanded that the tablet hears | The requirement changed |
| A move in `checks/networks` may cost 500 ms and the time without an address, and still under 1 s | Stricter |
| Four [rightful moves](bugs/checker-and-an-unsaved-successor.md) no longer break `minority`. `check/bars.rs` shares the one of the full disk | Looser, each after a seed failed |
| The left out must be told in 3 s | New. It was [narrowed](bugs/told-late.md#what-the-rule-leaves-out) after seeds and two tests failed. One made-up history in `promises.rs` now has its telling |
| The slice excuses `time` on two seeds, not `time` and `progress` on all with a radio or cap | Stricter |
| CI simulates `scenarios/hard` and `scenarios/radio` | Stricter. [`no_multicast`](bugs/no-multicast-fills-its-radio.md) failed at once, and is a marked test |

## A review of the changes since `74c799a`

Model-reviewed, by a model that wrote none of them. It read the diff of every test, scenario, rule and mark up to `cd80e70`, the table above included.
It built nothing and ran no test suite. Where a row says *ran*, it simulated with the programs of `bc71fc4` and `12916b4`. All else was only read.
No seed, step or bound changed in a file of `scenarios/` or `found`.

### Looser, and not justified

Most have [since been mended](#what-followed-up-to-e731f00).

| Change | Why a design could comply | Smallest mend |
| --- | --- | --- |
| A full disk counts toward a move's quorum, in `minority` and in `check/bars.rs` | *Ran* `lab_full_disk_seconds` at `bc71fc4`. The mover had reported its full disk 43 ms before, and its only partner had restarted. So it knew that its call was frozen, and [entered another unasked](../docs/design/membership.md#branches). The alarm was true | A disk that is known to fail gives no second |
| Too many who begin at once owe no frames for a round trip and two queues. `first_word` and `too_many_talkers` lose their marks by that alone | `first_word` passed without it at `551e6d9`. *Ran* both at `12916b4`: 420 to 480 ms on eight seeds and 520 on one, and 700 to 820 ms. Their queues drain in 200 ms, yet the limit is now over 900 | Delete the rule, and mark both again |
| A talker whose cap falls owes no frames until its backlog has drained | The usual 500 ms come on top, so a backlog of 502 ms allows 1,002. The rule counts this design's mesh, and a tree would escape. No test passes by it | Delete it, or excuse only what exceeds 500 ms |
| `late_view_locks_out` and `relay_starves_own_voice` are marked | Both passed unmarked at `74c799a`. So did `radio/no_multicast` at `89ecd28`, though no test played it | Mend or undo what turned them |
| `nothing_is_sealed_under_an_old_key_once_somebody_has_gone` allows a drawn key | That is right, but it looks only at the last frame, so 200 ms under the old key would pass | Look at each frame |
| `it_talks_on_after_a_recovery` replaces the marked test of a full disk | It demands more, but allows 10.5 s where the old one allowed 5 | The old limit |
| The two tests of two damaged steps are merged into that of one | Stricter on the rows. But nothing now tests the count of views that are not shown | Keep that test, on a log that still gets there |
| The new rule of 3 s starts again at each ticket, and leaves out a ticket's holder | It is stricter than no rule. But both were taken out after failures, and a device that is not told for 107 s passes. A peer could keep its search when a ticket comes | Name both in the known issue |

### Looser, and justified

| Change | Why |
| --- | --- |
| A move may be agreed in a closing's successor | That call has the quorum, and two such calls merge with nobody's act |
| A Regroup covers the call that it follows, through a first seat | The person asked for that very call, and a request cannot be recalled. *Ran* `stale_regroup` at `bc71fc4`: its wrong move is to another call, which by reading is still caught. The excuse has no limit in time, though the product's wish lapses |
| A hang-up ends a second record | A person who has hung up holds no call |
| No closing is due if a listed newcomer's incarnation was lost with its disk | [Two histories leave the same disks](bugs/lab-demanded-too-much.md), and in one the list has gone on. A regroup is still demanded |
| The rule of 3 s leaves out a closing that is under way, and a full disk | The protocol tells nobody while a closing may come, and the disk has its own warning. Neither was demanded before |
| The lab's people try any old ticket, if the call has none | Nobody can enter without one. It is more help, which a device with no person lacks |
| From outside, a first report may hold a backlog | Only of frames that were spoken under a seat. It is stricter at a reseating |
| The drifting clock's holes are counted up to its last frame | Nothing was said after it, and the end must now be loud |

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| Both sides talk after a heal between relatives, and `split_and_restart` loses its mark | **As strict: the lab was wrong.** *Ran* it. At `bc71fc4` the last mover was live 0.7 s after the heal, and yet `merge_ms` was 5,466, since nobody had it talk. At `12916b4` it is 1,160 to 1,683 on four seeds, with more talkers and the same bound |
| `tablet_in_a_split` | **Stricter.** It demanded that a revoked tablet hears, and now that it is sent no unicast |
| The slice, CI's hard links and radios, a move's gap in `checks/networks`, several forgeries for a judge | **Stricter** |
| `an_old_key_is_out_of_use_within_two_seconds` | **As strict.** Every frame from 1.6 s on must name the newest view, and the newcomer hears none |
| The trap of waiting frames waits for seats, not for all to be heard | **As strict.** It is new, and only its set-up changed |
| The terminal's test waits 1.1 s before `u`; a made-up history has its telling; homes of format 4; the pipe's mark has a new title | **As strict.** Each follows a change of the product or a new rule, and keeps its assertions |
| The other marks that were removed | **Stricter.** The bodies are the same or demand more |
| `channel_collapse_halow` is marked for `time`, not `progress` | **No stricter:** "breaks time" is also part of the message when both break. The reason of `told_late` would likewise match a run that is unsafe too |

### What followed, up to `e731f00`

The same model read these, and ran none.

| Finding above | Now |
| --- | --- |
| The full disk | **Mended.** A failed disk counts toward no move. The checker still counts one that the mover cannot know of: its own before a write fails, another's for 500 ms more. That is **looser, and justified** |
| The two excuses for a swamped link | **Deleted,** and both marks are back |
| The tests of the old key, the closing and the log | **As strict** as those that they replaced |
| The reasons of marks in `found` | **Stricter.** None matches an unsafe run, and one for `time` fails on `progress`. With up to 12 peers the worst of all nine seeds counts. A mark for `progress` still hides any gap |
| The rule of 3 s | Unchanged, so **still narrower than a design could meet.** The README now names both cases |
| The three that were marked | `relay_starves_own_voice` has lost its mark. **`late_view_locks_out` and `radio/no_multicast` keep theirs: not justified** |

| Later change | Verdict |
| --- | --- |
| `bar_known_to_one` is marked | **Looser, and not justified.** It passed until a change of timing, and now tells 122 ms late on one seed. The mark also hides the gaps that it was written to catch. Mend the telling, or demand all else outside the mark |
| A bridged pair is held to `time` | **Stricter.** `a_leave_is_not_taken_back_while_a_proposer_still_holds_it` is marked for that alone and still demands all else, so it is **as strict** |
| `time` leaves out a speaker whose leave is in the listener's view, and a listener who was seated after the speaker had moved on | **Looser, and justified:** the first does not stay, and the second shares no key with the speaker. `progress` still covers both. No test shows that the nearest wrong case fails |
| A successor gets a ticket if all on both sides have moved; a restarted member may regroup; whoever hung up may be invited back | **More help, and justified:** nobody has an address in the first, and the others are a person's to do. A device with no person gets none |
| The trap of waiting frames also holds back its own side's control | Its assertions stand. **Nobody has seen it fail without its fix since its set-up changed** |
| The test of a channel that never opened has 64 seeds; the marked one of six presses judges five of them | **Stricter** |
| `radio_unseen_queue_rejoin` lost its mark and has it again | As at `74c799a` |
| `newcomers_have_no_view` lacked two steps of its seed, and `offered_dead_relay` was withdrawn, each after a failure | Both are now listed whole and unmarked. Neither failure was traced |
| Five new scenarios are marked; four more marks are removed | Nothing was lost. The mark of `lab_voted_out_is_owed_audio` would hide a true break of `progress` there too |

`scenarios/radio/shared_radio.toml` stalled while the search for bridges was being changed, on a seed that no test plays. That is not traced, and bears no mark.

**After that review,** and [judged below](#changes-since-then): the `found` tests of up to 12 peers play all nine seeds and report the worst. `bar_known_to_one`, `leader_cut_no_multicast`, `first_word` and
`radio/no_multicast` pass, and have no mark. `bridged_returner` (520 ms on one seed, since bridged pairs are held to time) and `relay_starves_own_voice` (740 ms on one) are newly marked.

**Looser, for a while:** with real processes `small_calls` broke the new rule of 3 s, by half a second, in its first run under that rule. It was
[the late telling](bugs/told-late.md), which shows by chance in real time. For a while `.ci/run` excused a real run whose only violations were such tellings.
That went with the fix.

## Changes since then

Model-reviewed, by a model that wrote none of them. It read the two paragraphs above against their commits, and the diff of every test, mark, rule
and check from `9401114c` to `e02920b8`. It built and ran nothing. In that diff no existing scenario changed, and no test that had passed gained a mark.

| Change | Why | Verdict |
| --- | --- | --- |
| `who_needs_a_new_card_is_known_without_the_old_files` expects A1 too | A1 loses a channel in that run, and was [wrongly left out](bugs/enrol-forgot-who-was-owed.md) | **As strict: the test was wrong.** Both figures are still exact |
| `a_ticket_leaves_the_screen_when_it_is_cancelled` waits 10 s for its key before it types it again, where it waited 0.5 s | It failed once on a loaded machine, and not in 40 more plays. By reading, a second key closed the sheet before the cancel could | **As strict.** Only the set-up waits longer, within the same 45 s. The cause is not proven |
| The left out must be told in 3 s: so must a ticket's holder, and no ticket or Regroup starts the time again | Stricter. It was [narrowed](bugs/told-late.md) while the product could not keep it | **Stricter.** A holder with no record may still be told only that nobody answers |
| `newcomer_promised_by_a_thief` is new, and marked | Only the stricter rule shows it | **Nothing is lost.** Its reason would also match a run that breaks `time` or `progress` besides |

| Other change | Verdict |
| --- | --- |
| `time` leaves out a speaker who [puts a kept verdict to the people again](bugs/lab-second-vote.md). `newcomers_have_no_view` had failed, and passes by that alone | **Looser, and not justified.** It is narrow, tested, and what the protocol says. But two who stay miss 1.3 s beside a quorum, and a design could comply: no view has removed the subject, and the speaker could send to the rest by unicast. It also excuses a speaker that kept no bar. It was then deleted, and the test is marked |
| `relay_starves_own_voice` was marked again | **Looser, and not justified.** It had no gap over 480 ms at `74c799a`, so a design can comply. Like `late_view_locks_out`, it is a step back and keeps its mark |
| `bridged_returner` was marked, and `.ci/run` excused a late telling | **Looser, not justified, and both undone.** Each was a fault of the product. `.ci/run` is byte for byte as it was before |
| Small `found` tests report the worst of nine seeds; `bar_known_to_one`, `leader_cut_no_multicast`, `first_word` and `radio/no_multicast` lost their marks | **Stricter.** The last lost its test too, so only `.ci/run` plays it, on the same seed |
| No audio is owed to [somebody who is voted out](bugs/checker-owes-the-voted-out-audio.md), and `lab_voted_out_is_owed_audio` loses its mark by that alone | **Looser, and justified:** they do not stay, and the protocol already forbade sending to them. The majority must be real, and tests fail the nearest wrong cases. The excuse has no limit in time, so a lapse that the speaker never reports would pass |
| A seconded move may reach its quorum through a restarted member | **Looser, and justified:** a quorum was in reach, so it is no minority. It still fails with no second, or too few in reach. That the others seconded is not checked |
| The lab's people keep six tickets for each call, prefer a call that is held, take the oldest live call for the original, and wait 3 s after a restart to regroup | **More help, and justified:** no design can use a ticket of a vanished call, or find peers with no address, and a peer must look for its call before it leaves it. A real person does not know which call is held |
| From outside, [a restart on a full disk](bugs/false-alarms-on-full-cores-and-disks.md) may play with no view of its own reported | **Looser, and justified:** promise 3 forbids that report. The others must prove a newer view, and four forgeries test it |
| From outside, a backlog may last as long as the listener is behind on its views | **Looser, and justified:** only frames that were spoken under a seat count, with two forgeries. Lost ones count as waiting, so as many leaked ones could pass |
| From outside, logged talk may span gaps of 250 ms to a second | **Looser, and justified:** the log already ended a stretch only at a second. The 250 was fitted after 500 left alarms, and only gross excess is forged |
| `checks/networks` is not asked to catch those forgeries of a full disk | **As strict** as before they were written. None of its stories fills a disk, and `checks/outside` still demands all four |
| A story from outside plays with no garbage collector | **As strict.** No judge changed for it |
| Eight more marks are removed | **Stricter.** The bodies are the same or demand more. The leaver's ticket has 3 s, where it had 10 |
| `half_on_one_radio`, `too_many_half_on_one_radio`, `narrow_after_a_queue`, `seated_with_no_chain`, `six_regroups_at_once`, six who press after a queue, a call of one that restarts beside a full disk, and a newcomer just before a merge are marked | **Nothing is lost:** each is new. The three marks for `progress` hide any gap there |
| The real run with its telling taken out has a newcomer too; HaLow's test of recovery shares a helper; made-up histories can hold a leave or a tally; the media tests' network can cut one pair; `take_word_of` takes the time | **As strict,** and the first is stricter |

## The last changes

Model-reviewed, by a model that wrote none of them. It read the diff of every existing test, mark, rule and check from `82d97c1e` to `a8979676`, and three
earlier changes that nobody had judged. It ran only what a row says. In that diff `.ci`, `scenarios`, the search, the director and the code of `checks` are
unchanged, no existing scenario was edited, and no test that had passed gained a mark.

### Where something is lost

| Change | How it was judged | Verdict |
| --- | --- | --- |
| `seated_with_no_chain` loses its mark | *Ran* its scenario. On its own seed and seeds 1 to 200, `82d97c1e` breaks `progress` 11 times, and the present program never. Nor does it on 1,200 more, but 32 of the 1,401 break `time`. The scenario has an empty disk, which now breaks no tie | **Stricter as a test:** the body is the same, and it passes. But its cause is not mended, so **that open bug has no failing test,** and these seeds gave no other. The gaps are not traced |
| `a_ticket_for_the_frozen_successor_of_a_saved_call_is_told_and_can_regroup` was rewritten twice, in `889c6079` and `d5113c3f` | Read its three forms. The first waited for an offer that [need not come](bugs/ticket-hidden-behind-a-saved-call.md). The last fixes the addresses, names the refusal, and demands that `regroup` succeeds, which is what the bug denied. *Ran* it with three more lines, in which Cat follows and Di hears her: 32 passes of 32 | **The first form was wrong, and `d5113c3f` was less strict than it need be:** it did not demand that anybody is heard. **Since mended:** the test now has those three lines |
| `newcomers_have_no_view` is marked, in `2921384c` | Read the commit. It deletes the checker's excuse, and the scenario is the same | **Looser, and not justified** as a test, since it had passed until a change of timing, and the product is not mended. It is better than the excuse. The mark hides any gap there, but no break of safety or `progress` |

### The rest

| Change | How it was judged | Verdict |
| --- | --- | --- |
| The rule against unasked seats [passes over a rekeyed seat](bugs/leaver-rekeyed-false-alarm.md) | It applies only to the same incarnation, in the next view of the same call, if the earlier seat was taken and so judged. It had no test of its own. The reviewer wrote `a_new_key_is_passed_over_only_in_a_seat_that_the_same_life_had_taken`, and *ran* it: it fails without the exception, and without either condition | **Looser, and justified:** nobody enters. The first seat, another life's, and one that follows a seat never taken are all still reported |
| `a_member_whose_disk_was_lost_thaws_a_call_of_two` expects a successor, where it expected the same call | Read it beside [the fork by twins](bugs/twins-break-ties.md). An empty disk cannot be told from a spare tablet, so the old assertion demanded the vote that broke promise 1 | **As strict: the test was wrong.** The steps and the 2 s are the same, nobody acts, and the parent must be exactly the old call. The changelog names the cost |
| `syncs_that_keep_failing_do_not_fill_the_log_with_repeats` allows no fresh start, where it demanded one | Read the writer. That start kept later lines from building on lost ones, which are now [written again](bugs/failed-sync-trusted.md). `lines_whose_sync_has_failed_are_written_again` demands that | **Stricter** |
| `retired_call_seats_the_barred` was marked as unsafe in `82d97c1e`, and is now marked for a gap on seed 5 | Read `holds_on_nine_seeds`. The scenario came with the first mark, which stopped at the unsafe seed and so played no other. Now all nine must be safe and keep `progress`, and a new test demands everything of the seed that was unsafe | **Nothing was lost, and it is now stricter.** The mark hides a gap on seeds 6 to 8, and a missed bound on 1 to 8 |
| `exceptions.md` lists more excuses and help | The checker's and the director's code has only the change above. The rows were not compared with that code | **As strict** |
| The new test of a tablet that restarts beside its spare reads the restored view from a trace, and compares the other side's only at the end | Read its three forms. View numbers only rise | **As strict** |
| The new, marked test of a cut after a stall has another set-up, and four chosen seeds | Read both forms. By hand, a paused peer still talks | **Nothing is lost.** It shows the gap, and not how common it is |
| The new test of a known callsign has a third member, so that the holder is dropped during the search | Read it with its fix. The assertions are the same, and a holder who keeps the seat now takes the same path | **As strict** |
| The ringing tests' network keeps records and can fill a disk; three other helpers are shared | Read. A disk still takes every write unless a test fills it | **As strict** |
| The other new marks | Each is on a new test | **Nothing is lost** |

### After that, up to `1346fdac`

Model-reviewed, by another model that wrote none of them. It read the whole diff of tests, marks and rules from `326df215`, and built nothing.

| Change | How it was judged | Verdict |
| --- | --- | --- |
| A microphone may [follow a closing to somebody whom the closed view lists as dropped](bugs/dropped-follow-a-closing.md) | Read the rule beside that of admission. The closed call would have taken that device back with no ticket, and an expulsion strikes it from the list. A bar that the speaker knew is tested first. *Ran* the scenario on its own seed: it breaks `secrecy` before the change, and passes by this alone | **Looser, and justified:** the closing gives the microphone no listener that its own call would not, and no disk knew of the bar. A design could comply by asking for a press after each closing, as `exceptions.md` says. Somebody who hung up is still not excused, but no test shows that. The test of the nearest wrong case has only a listener who is yet to join |
| `no_chain_beside_a_thief` is marked for `time`, not `progress` | *Ran* its nine seeds. All keep `progress`. Seed 8 has a gap of 1,940 ms, and the rest none over 20 ms | **Stricter:** a break of `progress` now fails it. The mark still hides any gap or missed bound on all nine. The README lost its line on an old ticket with no chain, though why that stopped is not traced, and this mark stands under "Calls stay stuck or apart", though it now shows a gap |
| `a_ticket_for_the_frozen_successor_of_a_saved_call_is_told_and_can_regroup` has three more lines | Read. Cat must be offered the regroup and follow it, and Di must hear her | **Stricter** |
| The ringing tests' helper has a sixth name | Read. Each older test takes the same first names | **As strict** |
| Two new marks: both spares at once, and two who were dropped from a rung call | Read. Each is on a new test | **Nothing is lost.** The first stops at the first seed that fails, and its reason also matches a call that freezes |

### From `c93acfb0` to `b51cc7ad`

Model-reviewed, by a model that wrote none of the product. It read the diff of every test, and built nothing.

**No existing test, check or limit is looser.** None was removed, ignored or newly marked. `.ci`, `checks`, `scenarios` and the lab's checker are unchanged.

| Change | Verdict |
| --- | --- |
| The test of pasted text also demands that `2uy` is no paste. This is the only assertion that was edited | **Stricter:** every earlier case stays. The product's guard now lets a digit from 1 to 9 with `u` and `y` through, in any order |
| The roster's tables have seven more cases to refuse, and one more to accept | **Stricter:** no earlier case changed |
| Two new marks: a split call of two with spares, and a question in a hung terminal's buffer | **Nothing is lost.** Each is on a new test, has a line in the README, and names the message of its own assertion |

### From `b51cc7ad` to `c3ec740d`

Model-reviewed, by a model that wrote none of the product. It read the diff of every test, and built nothing.

**No existing test, check or limit is looser.** The only edit gives `the_question_that_a_key_answers_is_shown_though_the_calls_do_not_fit` a window of four rows in place of six, with the same assertion: **stricter**.
The rest are additions: a roster to accept, two tests, and a third that is marked for "Calls stay stuck or apart". That has a line in the README, and names the message of its own assertion.

## The changes for 0.4.0

Model-reviewed, by a model that wrote none of the product.

### From `783b1573` to `ddb55104`

It read every change to an existing test, mark, scenario, `.ci/run` and `checks/`, and to the lab's checker, director and search.

**Looser, and to be restored**

| Change | What it can hide |
| --- | --- |
| The mark on `camp_returns` also excuses `NoSeat`, `Unheard` and `Deaf` from 9 to 35 s | A break of `progress`, which failed the test before. It does play nine seeds now, where a large call stopped at its first failure |
| The mark on `quiet_81_no_multicast` spans the whole run | Any gap. It is no looser than it was, but it is the one mark that was not narrowed |
| `standing` takes a seat with the default key for a stranger's | The product says who is a stranger, so a closing that wrongly empties an owner's seat would excuse its own freeze. The lab knows the disks, and should ask them |
| `whoever_has_moved_to_a_call_with_a_bar…` lets the mover talk on in the old call under a drawn key | That is the new design, but the test no longer shows by itself that the barred device hears nothing |

**Looser, and justified**

| Change | Why |
| --- | --- |
| `progress` is owed only by a majority of seat keys, and a closing only if most are owners | That is the new rule. The same change makes certificates stricter: no restarted voter counts |
| Four tests of a closing with a stranger now end in `takes_one_regroup` | The closing that they demanded is what let copies fork a call. The helper demands that both are told within 3 s, that nobody is seated for 5 s, and that one act is enough |
| A signer of a closing may talk to a barred device that the successor's vote admits, if no other device knows of the bar (`bcfa947f`) | No design could know. Dead devices count as knowing, so it is narrow |
| A member whose person has gone ahead counts toward the seconds for a move there (`bcfa947f`) | Only for that very call, and only where a split or a full disk already hid the quorum |
| A second record is dropped when the first call closes at once (`19e7c77f`), and the closing of a call that was hung up is no move (`79beaa53`) | Both correct a rule that is new in this range. To be live in the successor still takes consent |
| Seven tests of piped messages, one of `withhold`, and the model's `NoNaming` and `InheritsTwice` are gone | Their mechanisms are. `messages.rs`, `shut_out.rs` and the twins in both models stand for them |
| Homes of formats 2 to 4 must log a return, where they had to log a third start | They now go on by a regroup and a merge. The view of two and the audit are still demanded |

**Stricter**

| Change | Why |
| --- | --- |
| `unasked.rs` takes consent to be to one call, and judges moves too | Any unspent ticket or Regroup covered any call |
| A microphone may no longer follow a closing to somebody whom the closed view only lists as dropped. A bar that is learnt in mid-talk counts | The first restores the rule that was loosened for seed 193004643 |
| Only the barred listener's gap is excused, and the voted-out's only for the limit of `progress` | Every listener's was, and for ever |
| Each mark names its symptom and its seconds, and every seed of a large call is played | The two tests in `radios.rs` that demanded `progress` beside a mark are covered by that |
| Seven marks are gone with their assertions kept, and seven scenarios have tighter bounds | |
| From seed 400,000,000 the search also restarts peers on copied homes | Earlier seeds are unchanged. It still never runs a copy beside its original, which only directed tests do |

**As strict:** `.ci/run` has every step that it had, and a lane that fails fails the run. The new first bytes, numbered answers, the renamed refusal
and the moves between crates change no assertion.

### Four older commits that had no second judge

| Commit | What it did | Verdict now |
| --- | --- | --- |
| `882ac80f` | A member that has just woken counts as in reach of itself | **Justified,** and it stays. It adds one member, who is the mover |
| `d5f8878c` | An act from before a hang-up that was taken back covered any later seat | **Restored.** A hang-up spends every act, and only a quorum's second outlives it |
| `224fe939` | A speaker's audience began at anybody's first report of a view, and views of a catch-up were ignored | **Restored by `0ccda0c5`:** 250 ms before its own report at most, and a catch-up's removals count. Each has a forgery. The 100 ms around a kill stay, and are justified |
| `51e82784` | Any two on one side of a split were companions, whose gaps and unlisted frames were excused | **Restored by `0ccda0c5`:** both must have lost their seats. The rest of that commit was stricter |

### Changed by the reviewer, in the check from outside

| Change | Verdict |
| --- | --- |
| A listener who wakes may play a speaker whom only the views of its catch-up list | **Looser, for a false alarm.** In `churn` a stopped member played 50 frames of a visitor who had come and gone meanwhile, all under views that seated both. The count is still held to the speaker's own views |
| A recorder or gateway may follow a fellow member's act | **Looser, by the new design.** `unattended_in_a_regroup` holds a gateway to the narrower rule |
| `saved_calls` lets a call of two have a new id after a restart | **As strict:** it must still be the only call, and not the one that was left |
| A story with twins is held to five of the rules | The others find a home by its device. No older story has twins |

### Later changes

| Commit | Change | Verdict |
| --- | --- | --- |
| `b2063303` | A test compares the lost tablet's tallies, where it wanted an empty list; another opens its channel before the second person starts | **As strict.** No count may move, and the second lost only a race that it did not assert |
| `952b54d2` | A bar counts against a lane's first frames only if it was known 0.1 ms before their recorded time | **Looser by 0.1 ms, and justified:** the record rounds those times up by as much. Frames after that instant are judged as before |
| `952b54d2` | An empty seat excuses a freeze only if its home had a bad, slow or full disk, or had left. The barred device must hear nothing of a mover | **Stricter.** It restores two of the four above, the first only in part: one such deed excuses that home for the rest of the run |
| `a7164637`, `504a3720` | Two cuts among seven lose their marks | **Stricter:** the same seeds and limit |
| `a1bbf768` | Three late tellings lose their marks | **Stricter.** The hanging disk's test names the refusal, and demands that a regroup works |
| `a1bbf768` | A newcomer on whom the people are voting is told `stalled`, where it was told nothing | **As strict: that is the new rule,** and its words name the vote. It still demands no seat for 30 s, and now that no member is told |
| `7c18494e` | The session's test of when a refusal is shown moves to the simulator | **As strict:** the delay that it tested is gone |
| `5e6c1691` | A join's transcript has its download two trips sooner | **Stricter,** and still exact |
| `5e6c1691` | The test of mangled knocks leaves out those that differ only in their unsigned hints | **Looser, and justified:** such a knock holds the true signed request, which may be seated. But nothing now feeds mangled hints to a member |
| `c9dac3d2` | In the closing roll call a device talks in one call at a time | **Lighter, and justified:** no uplink carries sixteen channels, and no person talks on them. Everybody must still be heard in each call, and the roll is not over while one waits. A comparison with 0.3.0 gains by it wherever a device is in several calls |
| `a65b231b` | From seed 1,000,000,000 the search draws sites, deep queues and token buckets | **Stricter.** Each draw has dice of its own, and none is made for a lower seed |
| `74c6d009` | The links' test network reports a stall by a message and `miss_talk`, where it called `handle_stall` | **As strict:** that call is gone, and no assertion changed |
| `14b68787`, `b65fb002` | The lab gives each peer on a radio its site's label, unless the radio has `router = false` | **Easier for every older scenario with a radio,** and true of a host that has a router. `sites_without_routers` has since been added for the rest |
| `bdac8cca`, `80e42b9b`, `a19db4e6`, `c869b725`, `a1f31310`, `c1784689`, `c8905da3` | New arguments, fields and prices in tests and their helpers | **As strict.** The first also demands one `origin` |
| `d29273e2` | A test finds the CSV's `cause` column by its name, where it took the last | **As strict:** the same value and count |
| `21f1695c`, `e6b5e261` | The checker has rules for alerts and texts, and from seed 10,000,000,000 the search draws them | **Stricter.** No older rule or seed changed. Whoever anybody moves to expel is owed no note for the whole run |
| `320be442` | Any text's arrival starts the 10 s of other texts again | **Looser than those new rules, and justified:** texts share one pace. A lost text shows only in a run that goes on for 10 s after the last, as the search's do |
| `2451b35d` | The urgent press in a dead spot must also be told and logged as late | **Stricter** |
| `7aff591f` | The end of an alert is not owed if its author's disk may have lost another | **Looser than the new rules, and justified:** the lost one still stands until its author has it back and cancels. The excuse lasts the whole run |
| `feae21cb` | Doctored records show that each rule for notes can fail | **Stricter** |
| `a7c70758` | CI installs `ffmpeg` and `opus-tools` | **As strict** |
| `6321e872` | A move needs a certified view that names the relative, in the mover's own hands. It needed only a quorum in reach, with four exceptions | **Stricter.** A mover that has missed the vote's withdrawal may go at any later time, where a second lasted 5 s. It could know no better |
| `6321e872` | A member that reached a majority in the last 2 s may take a silent seat in a relative before any vote | **Looser, and justified:** the guide needs that seat to propose, and a lost majority takes that long to notice. Its person may not go there, and the nearest wrong cases are tested |
| `336ddf92` | Four tests of seconding become six of the vote | **As strict, or stricter:** no number of members moves anybody without a view, and the laggard beside an old disk is kept |
| `c1b7ba16` | A barred device's ticket is refused in its saved call, where it ended a second one. A late mover loses its mark | **As strict** for who gets in, and stricter for the mover. The device now runs on, so the test no longer shows that it ends |
| `9a82b3b6` | `moved` has an `origin` | **As strict:** still an exact match |
| `cdca1191` | Of an author that has lost an alert, either of two will do; and an alert raised as another is cancelled is not that one | **Looser than the new rules, and justified:** the reader is alerted either way, and the second was a false alarm |
| `cdca1191` | Readers need not pass a text on once any three of them have had bad disks | **Looser than the new rules, and not justified:** a design could comply, and the product fails only with three in a row. It is a limit of a new feature, and `exceptions.md` lists it |
| `b5c4f93d`, `6c2bdf75` | CI installs Hamlib, and the page's tests share two helpers | **As strict** |
| `14b15d27` | Five tests of bridges and of lost multicast lose their marks | **Stricter:** the same bodies |
| `091870cc` | Six tests of stuck calls lose their marks | **Stricter.** `only_the_barred_is_found` had a mark for luck, so a new directed test stands beside it |
| `fd25eb34` | CI plays the real scenarios on sixteen cores, after `split_33_27` had a gap of 560 ms on six | **As strict as 0.3.0,** which gave them the whole machine, and easier than the lane in between. No step or limit changed. In its author's runs both releases have the same gaps on six cores |
| `b5b2160c` | A backwards period is given with dates, since bare times now mean a night shift | **As strict:** the refusal is the same, and the night is asserted |
| The reviewer | `camp_returns` loses its second mark | **Restored.** Its nine seeds break nothing. `quiet_81_no_multicast` keeps its whole span: it has no step, and its gaps came at 1.7, 8.4 and 10.5 s on different seeds |
| `7bf4e62b` | CI plays three more scenarios. A new test of a site behind a bridge is marked. The new trap of lost envoys tries 15 splits for 2 s, where it tried 3 for 3 s | **Stricter,** and the mark loses nothing |
| `c62f9a05`, `e53fcd5d` | A drop that is proposed within 500 ms of a heal is late, and not false. `six_regroups_at_once` had failed, and passes by this | **Looser, and justified** at 500 ms: a leader needs a beat and a delay to learn of a heal, and must then finish its ballot. The first form allowed a second, and was narrowed. Both sides of the limit are tested |
| `d5ab63b9` | `half_on_one_radio` may have gaps until 2.5 s, where it had to have them until 7. Its larger twin is marked for gaps until 7 s, where it was for a wait with no end | **Stricter.** The twin's gaps are newly excused, but nobody was on the air to have them |
| `fbd18dae`, `8e75a3be` | A scenario has `router = false`, and CI checks positions | **Stricter** |
| `81466fcb` | A comparison leaves out the runs that the old build cannot read | **Stricter:** they had counted as its crashes |
| `8e96b1e7` | Tests of modes and of Linux's socket run only where those exist, and errors go by number. CI also plays the portable host | **As strict** on Linux |
| `765c8288` | The handset's test also tries to set an address, and its network has no IPv6 | **Stricter** |
| `e6f2e469` | The homes of format 5 are saved afresh | **As strict:** no release has had that format, and those of 1 to 4 are unchanged |
| `d69d30d7` | The copied homes of format 5 must get the refusal `cut_off`, where the test waited for that phase | **As strict: the test was wrong,** and had never run. A peer with no seat has no such phase |
| `a6b5302e` | An overdue wait is reported once, where each later try reported it again. `six_regroups_at_once` had failed, and passes by this | **As strict with no mark. Looser under one, and narrowly justified:** the repeat was the same wait, 0.8 s longer, and a mark never bounded a wait's length. 0.3.0 excused any break of `progress` there. It is the second change of the checker that this test needed, and its author finds 3 seeds of 48 that fail outside its marks |
| `dea5164d`, `49eb50dc` | CI plays three more scenarios, and a new test plays one seed | **Stricter.** That seed pins a race, so a change of timing can leave the test proving nothing |
| The reviewer | `uneven_split` loses a figure that counted only unicast | **As strict:** nothing was claimed of it |

A mark sees only the first ten violations of each promise in a call, as it always has. So beside a marked issue that has ten, an eleventh of another kind or time passes.

### From `3bc08f2a` on

The reviewer was a model that wrote none of the product. It read each commit's changes to tests, scenarios, marks, the lab and CI. Commits that only add tests have no row.

| Commit | What it did | Verdict |
| --- | --- | --- |
| `788bf65d` | CI builds the release once, as it is packaged, and moves checks between lanes | **Stricter:** the checks had run a program with sabotage compiled in. None is dropped |
| `def48dbe` | A signer of a closing may go back to the closed call on a ticket for it, and not only if it had entered that call | **Looser, and justified.** `exceptions.md` already let a signer go back. In seed 20000010597 the person had asked for that very call, and its majority gave the seat. One who did not sign, or has hung up since, still raises the alarm, and both are tested |
| `9715c83a` | After a restart, the checker takes the record that is shown for the device's own. One that was hung up earlier ends no other | **Stricter.** Such a leftover had made the checker forget every call that the device held. Seed 500144's alarm was false: its person had hung up and asked again |
| `728f938f` | Readers must pass a text on, however many have had bad disks | **Stricter.** It ends the unjustified excuse of `cdca1191` |
| `1d311036`, `b7c15ef2` | A directed test replaced `left_call_gains_a_companion`, which had begun to break `time`, with 780 ms | **Looser, and restored.** The new test is stricter on secrecy, and stays, but demands nothing of time. Of seeds 1 to 24 of that scenario, 17 failed before and 20 after |
| `bbae1308`, `3290eff7` | Two tests of stuck calls lose their marks | **Stricter** |
| `2dc236cc` | Deletes a test of `a82f21db`, with the shortcut that it tested | **As strict as `3bc08f2a`,** which had neither |
| `6fd7efc7` | With `steps_down`, a frame is intact at the length of any rung | **As strict** for every older scenario, since that is off. Where it is on, the length is not compared with the speaker's. It came in a commit of the product |
| `3476e64e` | A steady stream must wait 10 ms and be stretched once, where it waited 20 ms untouched | **As strict: that is the new rule,** and the match is still exact |
| `0f6a5203` | A round may draw two replies, where it could three | **Stricter** |
| `081bc8a4`, `1f167301` | `hidden_site` may show its bug, where every seed had to. A new scenario with farther sites must | **As strict:** the first excuses no more, and the known issue has a directed test again |
| `ea8af752` | The page's timed taps carry their own times, where they were sent after a sleep | **As strict:** the same intervals and assertions. A tap that must be refused now comes 100 ms after the change, and not at once |
| `32c1cdf7` | The check of sound devices waits for its sink to run | **As strict** |
| `9fbff3c6` | The checker reads certificates and audiences of up to 512 seats | **As strict** |
| `97850bea` | A call of over 128 forms in groups of 16, and only 16 answer its first roll call | **As strict** up to 128. Above, all still answer the last, which is the one that is judged |
| `bb101656` | The tests of a full call tell their peers that 128 is full | **The same calls and assertions.** But they no longer meet the shipped limit, which is 512 |
| `3964c7e0` | The test of forgetting meets 556 neighbours, where it met 300 | **As strict:** still 44 more than are kept |
| `3bff281c`, `fa1c4496` | Two more tests follow the new limit: relatives are told that 128 is full, and 512 are dropped before one is forgotten | **As strict** |
| `feb9fe1c` | A carrier's death may cost a view with the same list and leader. `carriers` had failed on that in 3 runs of 72, and passes by this | **Looser, and justified:** its claim is that the list stays, and no promise forbids a new key. It now compares every view of all four members |
| `bbf642b7` | In `co_movers_unseated_third_2` the move comes 8 ms later, since a seed no longer showed the bug | **As strict:** the case is harder, and the mark is the same |
| `9713d769` | New names in the models and tests | **As strict** |
| The reviewer | In the story of a handset, only the rules for twins apply, since that peer's events are not on record. The story of an upgrade compares more | **Stricter:** the first is a new story |
| The reviewer | `record_of_the_day` waits until the speaker's card is checked. It had failed, and passes by this | **The story was wrong:** the manual promises a callsign only from then. Its claims are the same |

`36b70366` is the judge's own change, so a second model read it. After `record_of_the_day` failed, it was made to wait until the recorder has checked the speaker's card. Every claim is unchanged, and the wait is a new one.
The story no longer speaks as the call forms, where the manual promises no callsign.

### From `9a6fb81d` on

| Commit | Change | Verdict |
| --- | --- | --- |
| `b81a967d` | The model of plans gives its laggard a seat, on which no jump may land | **Stricter** |
| `cad512e3` | A guest stays for 3.1 s before the log is read. The assertions are the same | **Looser, and justified:** after a shorter stay a guest now has no mark, since a card holder looks the same and was falsely called a guest. The manual says so, and `upgrade` gained a claim |
| `7092284a` | The check from outside names a seat whose peer was killed before it said `started`. Its verdict had crashed | **As strict,** by a second model, since the change is the reviewer's |
| `d735ed31` | An old disk's text may go to the view that it holds. Three rules are eased for the two new stories of turmoil alone | **Looser, and justified,** by that second model: the manual names the author's newest view |
| Proposed | `left_call_gains_a_companion` would run on nine seeds, and excuse `time` and `progress` | **Refused:** its gaps are true breaches, so the test is not wrong |
| `23a1668a` | CI plays its simulated scenarios even after a test has failed | **As strict:** either failure still fails it |
| `ff2d53b6`, `658861db` | New seeds of the search may draw a crowd, and a crowd forms 32 at a time | **As strict:** the older seeds keep their scenarios |
| `2d940126`, `5c653748`, `43553c05` | A handset's test gains an alert. Others follow new signatures | **As strict,** or stricter |
| `1e6935c9` | `co_movers_lose_their_third` loses its mark. `far_hidden_site` may show its bug, and a new scenario with longer links must | **Stricter:** no older scenario is excused more |
| `e8209178` | Four press 200 ms later, since the lab was still muting them | **As strict: the test was wrong.** They still have 4 s from their presses |
| `ec8cd354`, `5345bf98` | Four tests lose their marks, and `teams_adrift` must meet its own bounds | **Stricter** |
| `def112b9` | Deletes a test that `5345bf98` had added, with the rule that it tested | **As strict as `9a6fb81d`,** which had neither. The commit does not mention it |
| `3804044c` | A test waits for a twin to speak, and not only for its device to be heard | **Stricter: the test was wrong.** Its limit is the same |
| `d0c84ffd` | A test of the log shares its set-up with a new one | **As strict** |
| `29d1f64e`, `b4bbc733` | `troubles` gains a 513th joiner. The bound `refused = 1` came with it, failed, and went in a commit of the product | **Harder than at `9a6fb81d`, and the bound was wrong:** that figure counts only refusals for want of a quorum. So nothing asserts this refusal |
| `790e343b` | The tests' LAN can give a NAT new ports | **As strict:** no older test does |
| `6ad5c500` | `is_deaf_to` no longer panics if its listener has never played that speaker | **As strict: the test was wrong.** A first frame still fails it |

## The changes for 0.5.0

A model that wrote none of the code judged every change to an existing test, checker, mark, promise or CI script from `dfecfb3c` to `30536e22`. **It built nothing, and ran no Rust or browser test.**
It read the diffs, replayed seven seeds on a build of `1f999ad7` and four of them on 0.4.0, gave one outside judge a doctored record, and ran CI's lanes with stubs. "Has a sabotage" means that it read one.

`scenarios/` is unchanged. No test of 0.4.0 was deleted, reseeded or newly marked.

### Looser than its reason allows

| Commit | Change | What it hides | The strict form |
| --- | --- | --- | --- |
| `4c406384` | A text from an old view may go to anybody who had a seat in the 3 s before it | A reader with no seat in the author's view or in the one then in force: somebody who has just hung up, and later returns. `9b62380a` mended a leak of that kind | Only the view in force at the writing |
| `4c406384` | Nor is it owed to, or counted for, anybody who had hung up in those 3 s | A lost text and a full count, if that reader was seated again before the writing | The same |
| `4c406384` | A text may be shown before its sync from the instant that syncs take 5 s | The product does so only after a hang of 10 s. The manual now allows a double after that, as for a full disk: a trade that no promise demands | Only from 10 s later |
| `4397364e` | In random shifts, a warning is owed only to those who both hear the notice's holder and are heard by it | A silent member of the same view who is never warned. Leaving out the revoked device's own text is right | Go by their seats |

None of the four has a sabotage.

### Looser, and justified

| Commit | Change | Why | Does it still catch the fault? |
| --- | --- | --- | --- |
| `c936b95c` | `time` excuses a speaker with no seat, towards somebody whom its last view omitted | Promise 2 forbids those frames. The excuse ends at the next seat, move or restart | It has a sabotage for the end, and for those who were dropped together |
| `c58eebcd` | Only those who have been in a call or its ancestors count as remembering a bar | No bar that has not arrived can be enforced. A speaker who knows is judged as before | It has a sabotage. But see seed 7710000006369 below |
| `4c406384` | Any holder may seal an alert for anybody with a seat | A standing alert is meant for whoever comes. Seats and bars are still checked | The older sabotage tries an old view, but no barred reader |
| `4c406384` | A sender is no reader of what it seals | It has the words already | Every other reader is judged as before |
| `f3fffa94` | From outside, a seat begins when the speaker's log has the view, and not 250 ms before its report | Keys change before the sync. It is never earlier than anybody's first report, and stricter on a quick disk. It does trust the product's log | The two forgeries of early frames move with that time, so they cannot show it to be wrong |
| `f3fffa94` | A view that the log has from before a cut is no change by the minority | It was certified before | Yes. A doctored view 265 ms after a cut was caught with no row and with a row from 10 ms after the cut, and passed with one from before. No forgery in CI tries this |
| `58207ce9` | Two tests of the form give their rows frames and ids | They demanded a guess that merged different messages. Logs of 0.4.0 lose their test of drift, and may now have a row twice | New tests demand that both rows are kept |
| `9585e8df` | A minority that no trail reaches gets a harder scene | The old scene is mended, and must now merge. It should have had a commit of its own | The assertions are the same |
| | The README no longer says that a text waits for whoever is out of reach | Promise 2 comes first. The sender is told who lacks it | `40b0697f` demands that name |

### As strict, or stricter

| Commit | Change | Verdict |
| --- | --- | --- |
| `c936b95c` | A speaker with no seat may use no view older than the last that it sat in | **Stricter,** as promise 2 demands. It has a sabotage |
| `4c406384` | Every holder owes an alert and its end. An expelled author's text is owed to a reader who was away. A roll loses no name | **Stricter.** Each has a sabotage |
| `63b15fdc` | A restored call is held if it was shown before it was hung up. One excuse goes | **Stricter,** but for the false alarm that it mends. It has a sabotage |
| `40b0697f` | A count must be 3 of 4 and name the dropped, not 3 of 3 | **Stricter: the test was wrong** |
| `e9e3e547` | Two tests wait until a guest has been checked | **As strict.** The mark must still come, and was a guess before |
| `754717c5` | A missing list of left channels counts as empty | **As strict.** A kept list still fails |
| `2fce0c1a`, `fab1a76f`, `2f47791f`, `06518327` | First bytes, tickets and formats follow the new versions | **As strict.** A search found no old first byte, which would have emptied a test |
| `cb777fca`, `82830e47` | The hostile driver answers a trial write, and the simulator's takes as long as a sync | **As strict,** and harder |
| `69af42d1` | The simulator tells a woken peer that its input has waited | **As strict.** The real driver does so by the same threshold, though it must guess where the backlog ends |
| `34cf2f91` | A failed lane of CI stops no other | **As strict.** With a failing stub the run exited with 1, and named it |
| | `frames_heard` finds its speaker by name. Tests of the log follow new signatures. `for_seeds` and a test of the map's address have moved. Two shims gain a case | **As strict** |

Three changes touch tests that are newer than 0.4.0. `d830d475` deletes two tests of thieves that passed without their fixes, and two scenarios of the search stand for them.
`2b1fe0de` changes the scene of the scouts' test with no reason given. `40cad457` takes out three marks, whose bugs are open.

### Alarms that are called false

| Alarm | Verdict |
| --- | --- |
| Seed 31000000099 | **False.** On 0.4.0 the reader that it names is the text's own author. It holds now |
| Seed 44000027059 | **False.** The timeline shows the newer call, the hang-up, the new request and that call's own closing. It holds now |
| Seed 7710000006369 | **False as a charge against the speaker, but it still alarms at `1f999ad7`.** Only the shortened scenario holds. Peer 4, who has the bar, is seated 1.75 s after the talk begins, and the checker counts later seats too. An expelled device does hear the call: that is a [lost bar](bugs/bar-lost-with-old-disks.md) |
| Seed 7710000007492 | **Not shown to be false, and it still alarms** on `minority`. Peer 3 restarts with two records, and is shown only the one that it had hung up. It asks for the channel, and enters a third call. Its person did ask, but the other record was passed over |
| Seed 61000000324 | Called true of other source, which was not read. It holds on both builds, which alone shows nothing |
| `split_33_27_on_a_channel` | **Plausible, and not shown.** The record is lost |
| `three_sites`, seed 16 | **Very likely false,** since no minority can make a certificate. Its record was not read |
| The three that rest on reading | They fit promise 2, which binds from when the speaker has the view. With no record, they are **not shown** |

### Claims that no fix is possible

| Claim | Verdict |
| --- | --- |
| A revocation or a withdrawal that has not arrived, a steadily late pipe, and a former member's false ticket | **Sound.** The inputs are the same in a world where the act is owed |
| [The five ways to stay stuck](bugs/stuck-without-a-full-link.md#true-limits), and a morning on which most never come | **Sound.** Each looks like a split, or has no path or proof |
| Old disks forget a bar or close a past view, and a cloned image closes a call | **Sound only because a closing must need nobody.** Waiting for a person would cost time and keep the answer right. That is a choice of the design, and the journal names it |
| A cut export verifies | **Sound for a deliberate cut.** An accidental one could be caught, and a returner's missing rows could be fetched. Neither was tried |
| `mv` deletes a recording that it has not copied | **Sound** |
| An unknown callsign rings a namesake, and bare pipes loop | **Not impossible.** Each entry names a fix with a price, and none was built. Both are rightly open |
| A revoked device's tickets "admit nobody" | **Too strong.** The threat model has a new row for a newcomer with altered code. Outsiders may be hostile, so that is an open bug |
| Keeping only 512 bars breaks no promise | **Only because the manual states it.** The oldest bar goes with nobody's decision |

## The later changes for 0.5.0

Another model that wrote none of the product judged those from `30536e22` to `85175a36`. **It built nothing, and ran no Rust or browser test.**
It read the diffs, and replayed three alarms. "Has a sabotage" again means that it read one. `scenarios/` and CI's scripts are unchanged, and no older test was deleted, reseeded or newly marked.

### Still looser than its reason allows

| Commit | Change | What it hides | The strict form |
| --- | --- | --- | --- |
| `9822016a` | A barred author's text is owed only by a holder who keeps one seat from before the bar to the end of the run | A holder who sits with the reader and passes nothing on, if it is dropped or moves at any later time. There is no sabotage | Owe it for as long as that seat lasts |

### Looser, with a reason that holds

| Commit | Change | Why | Does it still catch the fault? |
| --- | --- | --- | --- |
| `c0d30786` | Only those who were seated by a barred device's admission count as remembering its bar | Nobody else could have told that call. The device does hear it, which is the known issue *Old disks forget a bar* | It has a sabotage for an earlier holder. It no longer asks what a later one does about a key that is already in use |
| `24650f4a`, `aa7fadab` | A record that a restart does not show is not held, if an earlier life had given it up | Its person had hung up | It has a sabotage, for one to three restarts |
| `d6250b29` | On an old disk, that goes by what was held at the copy | The disk cannot know of a later move | It has a sabotage. A hang-up after the copy is no excuse now, which is stricter |
| `d779574b` | Three tests give a newcomer a fresh ticket after a revocation. Two had failed | The old ticket has the secret that the revoked device holds. An honest guest's ticket ends with it, which is the fix's cost | The assertions, times and seeds are the same |
| `289b0dee` | After an upgrade the revoked device's rows may gain its callsign, and the first release's log needs no mark | The callsign is true, and that release logged no notice | Only that device and that callsign are excused. Its author reports two sabotages by hand |
| `91d2ca5e` | From outside, a speaker who has not heard of its drop may gain a listener on its own side of a split | [Its newest view seated both](promise-check.md#the-checks-of-050) | It has a forgery for one who has heard. One check of time in 51,544 goes with it, of a listener who was dropped. **This is the judge's own change.** A second model read the diff, and found it justified |

### No looser

| Commit | Change | Verdict |
| --- | --- | --- |
| `2d603a25`, `419041f2` | A text is judged by one view, a disk hangs after 10 s, and every seated member must be warned | **Stricter.** Each has a sabotage |
| `548288e3`, `0bf9925b`, `8eccadd4` | Three tests lose their marks | **Stricter.** Their steps are the same |
| `9e81cdd7` | Two tests of a failing recorder gain a listener. Both had hung | **As strict: the tests were wrong.** They needed a message to be played to nobody. A new test has the old scene |
| `6316f649`, `fbc61339` | Three tests get past a new refusal in their set-up | **As strict.** They reach the same state, with the same assertions |
| `7e35ef29` | Forged exports leave out their count of lines | **Stricter.** The count would have refused them for the wrong reason. Each has a control |
| `b2f57af8`, `694cdd01` | No Expel button in a call of two, and an old key has expired | **As strict: the tests were wrong.** They demanded a button that was always refused, and untrue words |
| `090899c8` | A test waits for a dialog to close itself | **As strict** |
| `1b2cd15d`, `a2f4ac29`, `70671e0d`, `2f323b89`, `e17b0c35` | Tests gain steps or assertions | **Stricter** |
| `e8be8fda` | In a test of the same hour, a listener answers every test of its path | **As strict.** The first is still lost, and the counts are the same |
| `fd6b2eea`, `76b131e8`, `80b2b257`, `ea014244`, `2a228cb1` | A driver answers the trial write, a failure prints more, and tests follow new signatures and format 6 | **As strict** |
| `ca509067`, `700cfd27` | Two new scenarios come with marks | **No older one is excused more.** But `backhaul_shared` may show gaps at any time from 0.2 to 6 s, so it guards little of time |

### The first judge's objections

| Objection | Now |
| --- | --- |
| The three excuses of `4c406384` | **Settled** by `2d603a25`, in the form that was asked for. `9c9da124` has the sabotages. A text may still be doubled after a hang of 10 s |
| Warnings by who hears whom, in `4397364e` | **Settled** by `419041f2`. It goes by each member's own status, so one who is shown as returning and is silent is still left out |
| No sabotage seals an alert for a barred reader, and no forgery tries a view from after a cut | **Not settled** |
| Seed 7710000006369 | **Settled as an alarm.** It holds by `c0d30786`. The lost bar is open |
| Seed 7710000007492 | It holds by `aa7fadab`, whose rule is sound. This judge did not read its timeline |
| The alarms whose records are lost | **Not shown,** and they cannot be now |
| An export that is cut by accident | **Settled** by `0bf9925b`. A returner's missing rows are open |
| A callsign rings a namesake | **Partly:** `94c8d785` issues no new one. It is a known issue, as bare pipes are |
| A revoked device's tickets | **Partly:** `6b13781e` cancels them. The rest is now a known issue |
| Only 512 bars are kept | **Addressed** by `2a04522b`, whose code this judge did not read |

One more alarm was called false: `minority` in `regroup_overtaken`. **It is false.** The judge replayed it on a build that shows it. At the copy, peer 30 was asking to return to a call that it had hung up,
and had only tried the other branch. It moved 0.4 s later. The old disk showed that hang-up, and the peer then sought its channel.

`83e14c63` keeps one connection to the tests' rig. Another model read it: **as strict.**

The browser tests' lane went from four cores to twelve, in a turn of its own. On four, beside two other files, "one laptop carries twelve" ran for 362 s and failed with "the sentence is heard". On twelve it passed in 25 s. That its browsers starved is inferred from those two runs. No limit or assertion changed, but the tests meet less contention. **Nobody else has judged this.**

## The changes for 0.6.0

The judge was a model that wrote none of the product. It read each change to an existing test, mark, scenario or checker from `d6bf9292` to `ea827267`.
It built nothing, so "has a sabotage" means that it read one. Figures are from its own runs of the simulator.

### Refused

| Commit | Change | What passes that should not | Now |
| --- | --- | --- | --- |
| `6e57055e` | A card holder's notice counts as its yes | It eases a check of safety, with no sabotage. Guests are listed for each call, so in a side call a guest's warning counts too | **Taken back** |
| `919d6368` | `progress` is not owed to whoever needs a revoked device's vote | Any such wait, for the rest of the run. Two of its six seeds were a real closing of 15 s. There is no sabotage | **Taken back** |
| `4e8c485c` | A roll call that its caller's disk has lost need not list those who had dropped out | Even a name that the present view lists. The rest is a limit of this design, and the manual says that no restart takes a name off | **Settled** by `248ce1f1`. What is left is a known issue |
| `db26b6ca` | The mark of `too_many_talkers` lasts 8.5 s, for 1.5 | A gap at any time of the run. The hidden gaps were real, and 0.4.0 has them, but they begin at 0.02 s and only end late | **Settled** by `448dae9a` |
| `1f2858ca` | A revoked device's `invite` may fail with any status, where it had to be 40 | A wrong reason. The test is of the same hour, and no ground was given | **Withdrawn.** The line is set-up, and its author says that the status has always been 3 |

### Looser, with a reason that holds

| Commit | Change | Why | Does it still catch the fault? |
| --- | --- | --- | --- |
| `db26b6ca` | `quiet_81_no_multicast` may show a late key | Ten gaps hid it. 0.5.0 has the same 2,833 ms on seed 7, though 0.4.0 holds on all nine | It guards nothing of time now. Lifting the cap is stricter, and has a test |
| `5b9d594a` | `left_call_gains_a_companion`, which had failed, may have gaps of 1.5 s | 0.5.0 breaks time on three of the eight other seeds | Safety is now judged on nine. The gaps are an open bug, and the mark was widened once to fit |
| `f6b10f5a` | `camp_and_rest`, which had failed, may have a gap of 800 ms | 0.5.0 has one of 760 ms on seed 23, and breaks time on 3 of 40 other seeds | Outside those 2 s. The two builds' rates were not compared |
| `f6b10f5a` | `farthest_hidden_site` need not show its bug | One seed passes by luck | `hidden_from_each_talker` must |
| `633b62c2` | An earlier life's word does not show that a peer is on the air | That is true | Its story passes without the change too, as its author found, so it is only a control |
| `067ddec5` | A call of the barred alone owes no seat, by ticket too | The exception was stated, and held on channels | It has a sabotage |
| `4e8c485c` | A text's count need not include a leaver | The text is not owed to one | It has a sabotage |
| `782fa40a` | The browser tests have twelve cores, for four | Twelve browsers stand for twelve phones, whose processors are not the laptop's | Limits and assertions are the same. That the browsers starved, and not the peer, is inferred. Nothing shows that four cores carry twelve handsets |

### No looser

| Commit | Change | Verdict |
| --- | --- | --- |
| `65172ced`, `b441cce8`, `20232262`, `f1e37ebd` | The checker demands more of notes and revocations, and takes only whole notes for synced | **Stricter.** Each has a sabotage. The first settles the objection to `9822016a` |
| `baa7a8ab`, `47eb8f5d`, `5ba5612c`, `d000afba`, `cecd3135` | Tests lose their marks | **Stricter.** Their steps are the same |
| `8567d510` | A mark can bound its gap | **Stricter** |
| `53b07319`, `3fbdd4b2` | A closing leaves a revoked device out, and two noes of seven lift no bar | **As strict: the tests were wrong.** Both demand more secrecy |
| `fce413aa` | Two Regroups beside a full disk are in a call that asks | **As strict.** Their set-up was the mended bug. The waits are the same |
| `05938146` | Tests follow datagrams of version 5 and homes of format 7 | **As strict.** No test or check still looks for an old first byte, and format 6 keeps its files |
| `9e58cd2f`, `77cc4b3f`, `3467de69` | CI gains slices of the search, two crowds and twelve stories from outside | **Stricter,** as the old slices only moved. A new slice excuses eight seeds for `time` or `progress` of any kind, and the ranges with roll calls and guests have none |
| `1826be7e` | A test of the same hour gets a mark | Its fix was taken back, and it is a known issue |
| `a9f72758`, `69b17b5f` | A test of the same hour lost its thin links, and got them back with 100 s for 40 | No promise sets that time. Its talker now begins after the heal |
| `08ad8818`, `996ce35c`, `3f0d2b1a`, `f61f9490` | Tests of the same hour are mended, moved, or taken back with their fix | **No older test is touched** |
| `93f84675`, `07d169cd`, `80dd9dd2`, `87d6cf1d`, `087b808f` | Tests gain steps or assertions | **Stricter** |

**The trace of [the synthetic frames](bugs/synthetic-frames-from-before-a-seat.md) holds as far as it claims.** The record has its figures: 63 frames, 1.089 s after the speaker's row and 1.344 s after the first member's.
A second speaker had 58 in time for 52, which fits five overdue frames and one on the boundary. The first speaker's last two are not explained, and counts cannot show that all 63 followed the commit.

Three later changes were accepted: `cf785ce7`, `210cd96a` and `9dd7ae99`. **`c4a6e1af` was not,** and stands all the same. It marks a gap in the first second of `left_call_gains_a_companion`, which 0.5.0 does not have on seeds 1 to 8, so it [may be a regression](bugs/bad-link-keeps-a-backhaul-full.md).

## The changes for 0.7.0

The judge was a model that wrote none of the product. It read each change to an existing test, mark or checker in the diff from `38cca8a8` to `c53922a0`.
It built nothing, so the sabotages are their authors' reports. Figures are from its own runs of the simulator.

**None is refused.** No test of 0.6.0 is gone, and none has a new or wider mark. No older scenario changed, and nothing in `.ci`.

### Looser, with a reason that holds

| Commit | Change | Why | Does it still catch the fault? |
| --- | --- | --- | --- |
| `70227df8` | A yes that a scout signs counts towards the majority for a bar | It was signed, and other devices' own yeses always counted | It catches too few yeses, and has a sabotage for that. **It would pass a scout that says yes with no notice or bar.** Counting the yes only if the scout knew of one would mend that |
| `dd22be97` | A call that has ended has a newest view again, once its person is shown one | The alarm was false, as below | Yes. Forged records show the alarm for a note after the end, and for an older view after the return |
| `c92f1ff1` | A regrouper's late seat must have existed, and need not last 3 s | The frozen call that it demanded was a bug | Yes, by one sabotage of three. Another guard held in the other two. It listens every 10 ms, for 100 |
| `4b04848a` | From outside, a message ends with its last sound, but at most 2 s before `say` exits | `say` runs on for 2 s, which passed for a gap | Yes, by two forged records. **It would pass a `say` that exits with its last frame, if the end of the message is lost too.** Demanding that `say` lasts for its sound and 2 s would mend that |
| `4b04848a` | An urgent tap in a dead spot goes to both channels if nobody was in touch | The manual of 0.6.0 says so, and the story demanded one | The chosen channel is always owed. **Either outcome passes if touch is lost during the tap,** as in three of its author's seven runs. It trusts the peer's own `in_touch`, and its forgery tries only the comparison. A tap at once and one after 5 s would mend both |

### No looser

| Commit | Change | Verdict |
| --- | --- | --- |
| `a3c908e4` | A roll call owes its missing through any disk | **Stricter.** It has a sabotage, and ends what was left of the excuse of `4e8c485c` |
| `2609a6a7` | Four of eight uphold no bar, and five do | **Stricter: the test was wrong.** It demanded that three people expel |
| `899de989` | A first vote is really lost, and the second must be open | **Stricter.** Its last check had passed on an empty list. It has a sabotage |
| `1c8783db` | In five tests of a late yes, a newcomer's no loses the vote | **As strict.** Their set-up was a mended bug, and the loss is now asserted. **Only two failed under the one sabotage.** Two of the others demand the bar that the late yes makes. The third is shown by no sabotage |
| `75098e42`, `f74b0525` | Three tests of a busy gateway do not wait for `say` | **As strict: the tests were wrong.** They demanded success before anything was aired. Two sleep for what `say` took, and the serial one demands success after the airing. There is no sabotage |
| `614cc022` | The tests' rig keeps only a connection that has answered | **As strict.** The cause of the reset is a guess |
| `46880c28` | A gateway's harness keeps what its radio did before its view was saved | **As strict.** It had thrown away an event that the tests wait for |
| `c85fe5bb`, `6ca58de9` | CI plays `dishes` and `backhaul_storm`, and the upgrade checks tickets and homes | **Stricter.** The two are not held to their bounds of speed |
| `56f30853`, `b76414f8` | Four new scenarios come with marks | **No older one is excused more.** The judge did not try them on 0.6.0 |
| `885cfc28` and others | Five tests lose their marks: guests alone, the undecided, a leaver's text, a lost alert, and a roll call's names | **Stricter.** Four also gain cases or assertions. Guests never met, and a leaver who has restarted too, have narrower marks |
| Several | Tests and checks follow datagrams of version 6, homes of format 8, and new signatures | **As strict.** A search found none that still looks for an old first byte, and format 7 keeps its files |
| `364766a8`, `909b962f` | CI gains slices with roll calls and with guests | **Stricter.** The second judges neither `time` nor `progress`, and passes a run that stopped early |
| `b6cb2c7c`, `613fe62f` | Two new tests follow the page's requests and words | **As strict** |
| `6c799512` | A new marked test of cancels is replaced | **Stricter.** Its case must now hold, with a control. The case that is left has the mark |
| `b1554a94` | A new test allows 1.4 s | **Stricter.** It had passed without its fix. The margin is about 0.2 s on one side, and 0.1 s on the other |

One new mark, "A guest can be shut out wrongly", is [the cost of a fix](seventh-release-search.md) of this release.

### The alarms that were called false

| Seed | Verdict |
| --- | --- |
| 30000000000224 | **False.** View 16 was the last chosen. Peer 3's call ended at 8.310 s, was shown again at 8.403 s, and it sealed at 8.613 s. The new checker holds on those same events, so no change of timing hides it |
| 100000002001248 | **False, with one step inferred.** At 5.489 s the speaker installed a view that seats the listener, and sealed four frames. It had no notice before that instant, or the alarm would have had other words. The timeline does not show the notice. That it came after the frames is inferred: a new key and the motion to expel follow them, and no later frame is played. Ordering one instant by its place in the record would settle it |
| 100000001000573, 794 and 1040 | **False.** Each was played 15 s longer. The killed device was dropped after 1.6 to 1.9 s, and every promise held. 0.6.0 stops early on them too. The other unchecked seeds were not replayed |

Seed 100000002001248 still raises its alarm. It also breaks `progress`, as it does on 0.6.0: two people wait for a seat for over 26 s. That is not traced.

**Not judged by anybody else:** `checks/networks` leaves out the two forgeries of a message that `4b04848a` added. None of its stories plays a message, so they cannot be made there, and it failed for that alone. `checks/outside` still demands both.

## Cards for texts

Two browser tests in `web/tests/drafts.test.js` demanded what was wrong. [Judged below](#the-changes-for-080).

- Two texts that a crashed peer never took had to come back as the one draft "one two". Now each must be on a card of its own, and must reach the reader whole and in order when it is sent again. That is stricter.
- Three alerts and 56 unread texts had to count as 4 cards. The three newest texts now have one each, so the count is 6. It is as exact.

## An old fix on the map

`an_old_fix_is_dated_and_said_to_be_old` demanded that an alert's `start` go back 20 minutes, [which kept its marker fresh](bugs/old-fix-stayed-fresh.md). It now demands one minute, as exactly.
It also demands the fix's own time for a young alert, and for a person together with `stale`. [Judged below](#the-changes-for-080).

## The log of version 5

[Judged below](#the-changes-for-080).

- `a_file_that_is_lost_from_an_earlier_release_s_log_is_noticed` let the oldest file go from a log of three. Now that must fail with 50, and only a full log may lack it. That is stricter.
- `one_cancel_is_one_row_for_somebody_who_joined_after_the_first_alert` and `one_of_many_who_hangs_up_straight_after_a_jump_has_every_step` have lost their marks, and demand what they did. The second's case on a shared radio is new, and marked.
- `a_cut_leaves_the_lines_before_it_and_a_line_that_it_tears_is_noticed` still cuts at every byte after the header, which is now longer.

## One answer to who hears

| Test | Change | Verdict |
| --- | --- | --- |
| `handset.test.js`, words that a phone loses | Demands *Only part of that was heard* in place of *Nobody heard that* | **As strict.** The phone plays half of that press, so the old sentence was false |
| `handset`, `kept`, `tones` and `truth.test.js` | Five waits for *On the air* wait for the count of the call | **As strict.** They wait for a seat. The other members there have no loudspeaker, so *On the air* was false. `hearing.test.js` demands it where it is true, and forbids it where not |
| `notes.test.js` | Follows the new words for missed talk | **As strict** |
| `a_short_loss_is_found_though_the_listener_restarts_before_it_is_asked` | Loses its mark. It may exit with 0 if the listener's second life plays every frame of the message | **As strict.** What it guards against is a 0 with words lost. The message now goes back to the last receipt, so none are |
| `mixer.test.js`, one press on several channels | The first press must read as partly lost, and a second as heard on each | **Stricter.** Sam has no loudspeaker when the first begins, so the old words were false, and stood for 2 s |
| The unit tests of `feedback.rs` and `call_scene.rs` | Replaced by `hearing/tests.rs` | **Stricter.** Every call of up to four members is listed, in place of 30 cases |

## Counts that wait for the disk

[Judged below](#the-changes-for-080).

- Two forgeries of a short count, in `what_never_comes_is_lost` and `a_text_from_an_old_view_is_judged_by_the_one_view_in_force`, left out the last count and relied on the one before it. Counts now rise a write at a time, so the forgeries cap every count instead. They demand the same alarms, in the same words.

## The lab's own alarms, and companions

[Judged below](#the-changes-for-080). [The replays](bugs/five-alarms-of-the-lab.md) have the reasons.

| Change | Why it is as strict | The sabotage that is still caught |
| --- | --- | --- |
| A call that has ended has its view again once its person is shown any phase of it | Only its author's act adds a reader, as before | `only_its_authors_act_gives_a_text_to_a_newcomer_of_a_call_that_is_shown_again` takes that act out of the record |
| The director goes by an old disk's members in handing a stray a ticket | The rule is the same: no address works. **The lab's people do act in more runs,** all with an old disk and a move | `so_is_one_on_an_old_disk_while_any_address_on_that_disk_works` mutes a peer that has one |
| A leaver that has ended a call whose last view on its disk listed it alone has no vote | It cannot know of the others | `a_leaver_that_forgets_the_call_is_excused_its_vote_only_if_its_disk_listed_it_alone` |
| A yes in any branch that is not the person's is recorded, and counts only if the device then knew of a bar, a notice or a majority | **Stricter** for scouts, whose every yes counted | `a_yes_where_no_person_is_asked_counts_only_from_a_device_that_knew_of_a_cause` |
| A notice forbids no frame of its own instant whose key was last used before it in the record | One more frame under that key breaks it again. It trusts the peer to record a notice before it seals anything else | `a_frame_that_is_sealed_in_the_instant_of_a_notice_breaks_secrecy_only_if_it_came_second` |
| A view that a speaker only caught up through parts it from whom that omits | **Stricter** on secrecy. `time` no longer demands the frames that this forbids, and demands them again at the next seat | Both tests of `dropped_in_turn`, and media's `nor_if_it_only_catches_up_…`, which replaces its reverse |
| A rekey's limit runs only while the peer reaches the quorum of that very call. On seed 4 of `left_call_gains_a_companion` it ran across a split, since a relative was healthy on the peer's side | Nothing could have brought it the view. Without the relative it was always excused | `a_relative_on_its_side_of_a_split_gives_nobody_a_way_to_the_new_key` has the same delay in reach of the quorum |
| A test of `damage.rs` waits for `needs_ticket` in place of `cancelled` | Nobody cancels a ticket in it | |

## A backlog behind a one-way cut

[Judged below](#the-changes-for-080).

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `only_the_seated_hear` | A late listener's backlog also counts through a split that a story marks `one_way`. Only `ways.py` and `wandering.py` mark any | No older story has the mark. The backlog holds only frames that were spoken while the speaker's view seated the listener. In the new stories it can hide a leak of that many frames, if those were really lost. Seed 174 of `wandering` had 93 frames against 53, and now 123; with 143 forged, the alarm comes. See [silent ways](silent-ways.md#the-one-alarm) |
| `Rig::start` in the gateway's tests | Waits for an answer to `\chk_vfo`, and not to `t` | It only finds out that `rigctld` is up |

`desk.test.js` rings "ben ókafor" in place of "ókafor", since one word of a longer name now rings nobody. It still demands that case and accents do not matter, so it is as strict.

`steady.test.js`, on a long line of speakers, takes its first measure only once both pages play. It failed once in six runs, and the cause is a guess: a member is now marked *cannot hear* until its page plays. What it demands of speakers and alarms is unchanged.

## Who gets a text from a dead spot

[Judged below](#the-changes-for-080). The promise itself has changed: [where nobody can know, the sender is told](who-had-a-seat.md).

- **The checker, stricter.** A named reader who had hung up 3 s before a text was written, and has had no seat in any branch since, may not read it until it is sent again. That used to pass. `a_reader_who_had_hung_up_may_not_read_a_text_that_names_it` forges it.
- **The checker, looser.** A reader who hangs up, loses its disk or restarts in a later seat is from then on not owed the text, nor need it be among those who are waited for, unless the author counted a majority in the view that it wrote in. Other holders then no longer owe it. The checker does not see that the sender is told: the directed tests do.
- That new rule excuses a reader whose disk has been old, empty or full, which is a known issue, and an author's own text. Seeds 30000000071030 and 30000000000232 raised it so.
- **Looser:** `a_text_from_an_old_view_is_judged_by_the_one_view_in_force` forged the loss, and the omission from the count, of a reader who had hung up and was back before the writing. The checker no longer demands that reader, so both forgeries now take one who stayed.
- Four tests in `notes/lost.rs` demanded delivery by a guess: to a newcomer who has since restarted or dropped out, and to somebody who hung up just after the text. Each now demands that the reader lacks it, is named in the count, and gets it when it is sent again. They do not call the checker afterwards, which does not see that sending.
- `a_member_who_got_a_key_late_takes_no_reader_from_a_restarted_senders_text` tested a margin that is gone. Its case is that of `a_restarted_sender_offers_its_text_to_somebody_who_hung_up_after_it_was_written`.
- `a_text_from_a_dead_spot_misses_a_leaver_who_has_restarted_too` has lost its mark, and also demands that the sender is told.
- `no_count_is_whole_without_the_dropped_and_the_screens_offer_them_the_text` reads "Out of touch then" for "Dropped out", since that list now has leavers and newcomers too.

## The changes for 0.8.0

The judge was a model. It read each change to an existing test, mark, checker or lane of CI from `f05c4af6` to `1ad8e50d`. It wrote none of them but [those listed last](#the-judges-own).
It ran the checker's forged records, in their author's build from just before `746c8528`: all 162 pass. It sabotaged no product code itself.

**None is refused, but one is looser than its reason needs.** No test that used to pass has a mark. No older scenario or saved home changed.
The new marks are all on new tests: a leaver on a shared radio, guests after a blackout of their own, a channel that is opened afresh, and a leaver's old disk.

### Looser than it need be

**The checker no longer owes a text to a reader who has hung up, lost its disk or restarted in a later seat,** unless the author counted a majority. That much follows from the new promise, since nobody can know.
At first such a reader was excused for the whole run. On the judge's word that now begins only when its stay ends.

But the promise's other half, that the sender is told, is not checked. A count may leave that reader out, even one who was back before the writing, and two older forgeries had to take another reader.
Nor is it demanded that such a reader gets the text when it is sent again. Only the directed tests of `notes/lost.rs` hold both, so **the search cannot find a text that is lost to a returner with no word.** The record should carry whom a count names.

### Looser, with a reason that holds

| Change | Why | Does it still catch the fault? |
| --- | --- | --- |
| Five tests of texts from a dead spot demand an offer in place of delivery, or are gone, and N303 says so | They demanded a guess, which also gave texts to leavers | They demand that the sender is told, and that sending again works. A leaver who reads such a text is now an alarm, unless its disk was old |
| A rekey's limit runs only in reach of that very call's quorum | A relative's quorum cannot bring the view. The set is the one that `served` is made from | Yes. The same delay in reach of the quorum is caught |
| `time` demands no frames behind a view that a speaker only caught up through. Media's test of that is reversed | Promise 2, read literally, forbids them | Yes, from the next seat on. Secrecy is stricter by as much |
| A yes that no person was asked for is recorded in any branch | It was signed | It counts only with a known cause, which closes the gap that the judge of 0.7.0 named |
| A notice forbids no frame that the record has before it in the same instant | The peer did not know yet | Yes, by one more frame under that key |
| A leaver whose old disk listed it alone has no vote. An ended call has a view again once any phase of it is shown | Both alarms were false | Yes. Each has its forgery |
| The lab's people hand a ticket to a stray whose old disk knows only dead addresses | It is their old rule, with the right list. **They do act in more runs,** so figures with old disks and moves are a little kinder than 0.7.0's | A stray with one good address gets none |
| A listener's backlog counts through a one-way cut, in the new stories of `checks/networks` only | See below | Yes. With 143 frames forged into that record, the alarm comes |

**The one-way alarm was false, as far as its record can show.** The listener played 93 frames. Two views had seated it, for 1.39 s and 0.81 s, which is 110 frames, and it had played none of them.
The view between them lasted 32 frames, and the listener never reported it. The record has no frame numbers, so that is a bound and no proof.

### As strict, or stricter

- **`thorough` loses no test or seed from CI.** The judge listed the tests of CI's own build, at `6a475e61`, against the 2,490 of 0.7.0, and compared the sources since.
  Three unit tests of the screens are gone, whose cases `hearing/tests.rs` lists in full, besides the two above. The two doc tests run in the bare lane. The same six are ignored, and one new measurement.
  Only `for_seeds` and `found` drop seeds, and only without the feature. CI had not yet run to its end when this was written.
- **The slices** keep their seeds and their bound of 8. They now also bound stuck runs, and excuse no lost note. The slice with guests had no bound at all.
- **`--safety`** excuses `time` alone, where it used to heed six topics. **A log's date** is believed for a second, unless the peer was stopped or its disk was full or slow. Two new forgeries show it.
- **The rest of `PROMISES.md`** is as strong, but for N85 below.
- Cards for texts, the old fix, the log of version 5, who hears, counts that wait for the disk, `needs_ticket`, `Rig::start` and the raised version numbers are as their authors say. *Nobody heard that* is now demanded by a unit test alone.
- `steady.test.js` waits for both pages to play before it measures. It demands what it did, but **why it failed is a guess.**

### The judge's own

Nobody else has judged these.

| Test | Change | Verdict |
| --- | --- | --- |
| `a_part_of_a_name_rings_the_one_person_whom_it_fits`, `a_name_rings_again_…`, `desk.test.js`, and N85 | One word of a longer name no longer rings | **A promise is taken back,** [on purpose](bugs/callsign-taken-for-a-name.md#one-word-rings-nobody). The same words must still find their person, in a new test |
| `a_source_that_falls_behind_and_stays_so_does_not_pass_for_new`, new in this release | Its case that is 9% slow is now 29% slow | **Looser.** A test of 0.7.0 demands the opposite of the same bytes, and [had failed since](late-sources.md#the-cost-was-far-higher) |
| End shift under an alert, in `settings.test.js`, `drafts.test.js` and `taps.py` | One demands the refusal before the question, and one raises the alert after it | **Stricter** |
| `settings.test.js`, a paste that is no card | Waits for the refusal's own words | **Stricter.** "no card" stood on the page anyway |

**Taken back since:** the changes of checker and tests that came with [a text's seats](who-had-a-seat.md#why-it-was-taken-back). Those files are as they were before, the one looser rule included, and the old mark is back with its bug.
**Not judged by anybody else:** that, and the homes of format 9, which were written again.

### A second judge

Another model, which wrote none of the product, judged what was left, and each later change. **None is refused.** It sabotaged the product only for the checker of texts, and read the rest.
Some of these commits have since got other ids, and those of thin links are not in this release.

| Change | Verdict |
| --- | --- |
| `067a2573` takes a text's seats back | **As strict.** The checker, its forgeries, `PROMISES.md` and the tests of texts are byte for byte those of `7cea2a52`, from before that design. One marked test is new |
| `a872a455` keeps a crowd's leaver from fetching its log's steps | **It changes no test.** It narrows a promise that no release had made, and the log marks the gap. No test shows that case |
| N85: one word of a longer name rings nobody | **Weaker, with need.** A device cannot know that the word is the callsign of somebody out of reach. The four words that left the old test are in a new one, which demands that nobody is rung and that the person is named |
| `4e4c2192`, homes of formats 5 to 8 | **Stricter.** The same members must come together with no Regroup. That copies cannot close a call is still demanded of today's format. Two marks go, and their assertions stay |
| `435cd017`, `1a2d0e4f`, TCP in `checks/networks` | **As strict; stricter.** The story of a new port shuts TCP, so it still needs that port. The random check gains a bound of 5 s. TCP may now mend its older changes, so only the directed stories hold those to UDP |
| `b90212e8`, `f6189dd3`, the layout of a bundle | **As strict,** by reading. The hand-made packets have the new layout field for field, so the one that must cap nobody is still read |
| `e62bda61`, `e34cf421`, `a43b5d16` | **As strict.** Tests move with their crates. Other seeds, and the lab's aids, are off unless asked for |
| `16074447`, `d007d316`, the checker of texts by stays | **Stricter on secrecy, and looser on delivery with need.** A reader is excused only while the count names it. With the product made to name nobody, dozens of 105 fresh seeds raise an alarm. With it made to ignore stays, two directed scenarios do, but no seed does: the search seldom draws that case. **It is blind to a hang-up in the 3 s before a text,** and no longer has other holders owe a text to a reader who has hung up since. Directed tests hold both |
| `3f3049c6`, the tests of dead spots | **Looser, as the first judge accepted:** an offer in place of a guess. Those that end with an offer no longer call the checker |
| `5dc4ae4d`, a stranger on a cancelled ticket | **Stricter.** It reads no line, and has a sabotage. The lab's people let anybody in at once, so it watches only the time before that question |
| `e333b761`, a call of only revoked devices | **Looser, with need.** They give out no tickets, so no join can succeed |
| `5f0f8645`, the tests of cancels and guests | **Stricter on secrecy, and looser on who gets in unasked.** Six marks go. About a dozen tests demand a tap where the order of a cancel and a join was guessed, and that nothing is heard before it. One now demands that a hung disk is called writable for 15 s, between two slow writes |
| `1586b8e5`, a guest's link | **As strict.** It probes where opening a link used to. Its assertion and timing stand |
| `7a5f8ed9`, the promise of hearing | **Stricter:** a new promise, judged by played frames alone, with two sabotages. It passes a counted listener who plays over 3% |
| `aabdbaf4`, `6699adc7`, the lab's people use the session | **As strict.** The program's own rest and hang-up replace their imitations. **But screens are off by default, so the lab's speakers send no radio check, and the program's always do.** Figures of the lab leave that traffic out |
| `378025de`, `31fafa4a`, `c8e682d5` | **As strict.** A mark goes, and its test now has screens. One alert must stand that names the later, where two stood. Three tests of a call's two ids become two of its one |
| `21ebfe63`, `81c30d73`, `f3a9c50b` | **Stricter.** The tests that end with an offer call the checker again, but for one. A mark goes, and its opposite is demanded too |
| `6e31e49c`, `5fbb521d`, two marks | **No wider.** One looks for its bug on 300 seeds, since its six no longer show it. The other is on a new test, of a bug that had none |
| `f4141e2d`, a regroup at a heal | **No wider.** The marked test had stopped showing its bug, since the move comes later. It now heals at two times, and shows it again. Its scenario has lost 33 s of later faults, which a marked test played only up to its first failing seed |
| `bf059ea0`, three command tests | **As strict on the protocol,** on eight seeds each. They no longer use real processes |
| `2e25f622`, `80cca801`, the lab's people | **The lab was wrong.** The session copies an alert into other calls, and the lab's cancel ended only one, where the command ends all. The second follows what the session does by itself |
| `4696b608`, two counts in one instant | **Looser by a microsecond, with need.** A count was held against the names of the next. A reader who then stays unnamed and lacks the text still breaks `progress`. It has no forgery |
| `8433df89`, holes in each 100 transmissions | **As strict.** It adds a figure, and no verdict |
| `c024a260`, `a65a4a06`, the model of lines | **Looser, and fitted to the product.** A device that any branch listed at a cancel, or that has rightly come since, is no stranger in any of its visits. The first follows the promise, which is about later use of a ticket. The second also clears the guests whom a stranger had before it was let in, so the model cannot object to that. The judge did not run its weakened rules |
| `8965f26c`, a closing beside the barred | **As strict,** by reading. Only the way into its scene changes. It has no sabotage |

#### Does a newcomer's clock start too early?

The clock of `on_air_ms` and of `progress` runs while any healthy relative of the call is in reach. So it does start when a newcomer's side of a split regroups.
Nine peers played that, with a newcomer who asks 3 s into a split of 15 or 21 s.

| The newcomer has | Counted | Right? |
| --- | --- | --- |
| A card | 0.4 to 0.8 s | Yes. It is on the air in the regrouped call, before the heal |
| A ticket from its own side | 0.6 s at most | Yes |
| A ticket from beyond the cut, and a radio in common with its side | 0.4 s at most | Yes. It finds them as neighbours |
| A ticket from beyond the cut, and no radio in common | 8.4 s; with the longer split 14.7 s, which breaks `progress` | **No.** Nothing that it holds leads to that call |

The last takes a step whose `via` names a peer beyond the cut, and errs on the strict side. The checker is left as it is.

## Stays, and texts by stays

- The calls of homes 5 to 8 go on as successors, as those of homes 1 to 4 do. Four tests in `saved_homes.rs` waited to be told `cut_off`, and regrouped by hand. They now demand that the same members come together with no act, and then all that they did before.
- Two marks of expected failure are gone, and their assertions stay: `nor_once_the_signers_of_the_recovery_have_lost_their_disks` and `a_scout_that_restarts_has_not_hung_up`. The pin of the wire also reads `crates/book`.
- The tests of [who gets a text from a dead spot](#who-gets-a-text-from-a-dead-spot) are back. The checker's one loose rule is replaced by [the strict form](who-had-a-seat.md#the-checker).

## A third judge

A model that wrote none of these. The verdicts are by reading, unless a row says more. Its own changes were judged by another.

| Change | Verdict |
| --- | --- |
| `4e4c2192`, hang-ups and homes 5 to 8 | **Stricter.** Two marks go, and their assertions stay. Old homes must meet with no act |
| `d6afe1e7`, the count that lags | **No wider.** The mark is on a new test |
| `417f5e40`, a hand-made packet | **As strict.** Only the layout changes |
| `f8b2d304`, a closing beside the barred | **As strict.** Only the way into its scene changes |
| `0c7cce9f`, `1fb45b61`, `604f7388`, holes and late wakes | **As strict.** Holes are a figure, and a bound only where a scenario sets one. Late wakes are off unless asked for, and draw from dice of their own |
| `eb254163`, a guest whom nobody in reach has met | **Looser, with need.** The lab gives nobody that guest's address. Forgeries show both sides of the rule. The guest is still left out, which is a known issue |
| `96534788`, noes about the barred | **A kinder lab.** Such noes lift the bar, as the manual says, and the checker knows no lifting. The search no longer draws that case |
| `6e916cba`, a late text | **Looser, with need,** and only while the count names a reader who has hung up. It had no forgery when judged |
| The judge's own: `741ff029`, a carrier's death | **Looser on the leader,** which no document promises. Seats and gaps are held as before, and one leader is now demanded afterwards |
| The judge's own: `6fb576fb`, refused taps | **Looser in one case.** A page that moved a button under every first tap would pass, and print that. A refusal of a still button fails as before |
| The judge's own: `63586567`, the largest card | **As strict,** but it now reads with the product's reader. Encoder and reader are different libraries |
| `830534f1`, peers whose computing takes time | **As strict.** They are told what the driver would tell them. Figures with `--computing` from before it are not comparable |
| `58c82939`, the rules of orders | **Stricter:** it only adds rules. Its author's sabotages were caught, but for a gatherer that leaves out those who have not answered. Delivery is owed only within one call |
| The search of deputies | **New.** It reads what a device holds from the product, so it cannot see a deed that a restart loses, or one that differs from the command. `deputies_in_turmoil` sees both |
## Guests with no address, lifted bars and late texts

[The alarms](stuck-with-guests.md#alarms-of-safety) are traced apart. A tester (a model) judged these by reading.

| Change | Verdict |
| --- | --- |
| A call may open beside a frozen guest whom no card holder in reach has met | Accepted: looser, with need. Its forgeries break it both ways |
| A `revoke` step has nobody vote no on a device that is barred already | Accepted, though the lab is kinder: no search now lifts a bar. A directed test has a lifted bar and a revocation |
| A text may come late while its count names that reader as lacking it. An author who has hung up need not have been sure of its readers | Accepted. A forgery now shows that any other reader must get texts in order |
| `e280f713`, a busy camp | **No wider.** The mark now goes only when nine seeds recover |
| `91f035e5`, a guest that has moved, and a seeker who goes back | **Looser, with need.** Each has forgeries on both sides |
| The same commit, a hang-up that is taken back | **Looser than it need be, as first written.** It cleared any reader who was on the air when the text was written. The judge asked for a hang-up that never ended, in one life |
| `76403294`, three regroups | **Truer.** The old mark passed on any seed that needed a *Let in*. The test now taps that, and excuses only a scout who has stepped out, which has a marked test of its own |
| `64040128`, a vote that nobody has counted | **Looser, with need:** no quorum has addresses. The two nearest wrong cases still break |
| `a441692b`, a dropped pair | **No wider,** and now directed. The old scenario's alerts, texts and blackout are no longer played |
| `8cfa2b83`, the search of deputies | **Stricter** on deeds through a restart. **Kinder** where the only introducer is revoked: people are given another address, which turned three seeds green |
| `a465f65c`, two bugs of deputies | **No wider.** The three marks are on new tests |
| `d8c95239`, the judge's own, a ticket's selector | **As strict.** It names the invitation's box, now that there are two. Nobody else has judged it |
| `d6bf69cd`, that excuse narrowed | **As the judge asked.** It has no forgery |
| `cc80d699`, a guest's address that is lost with a disk | **Looser, with need.** It is the third widening of this one excuse, each after an alarm |
| The judge's own: `97e37441`, tones | **Looser in one case.** A page that was given a tone and failed to play it would pass, but for rings. Speech and rings still test the way to the loudspeaker |
| The judge's own: `10281fbd`, the log's judge | **Looser, with need.** A deputy's change is a cause of a hang-up, for those whom it moves |
| The judge's own: `5abac0f2`, a text for a wiped reader | **Looser, with need.** A wiped device begins a new stay. It is excused only if it was wiped in the 10 s before, and the count names it to the end. With that name struck from the record, the alarm is back |
| A guest's address that is lost with a disk | **Looser, with need.** It is the third widening of this one excuse, each after an alarm, and the guest is left out each time |
| The hang-up that is taken back, narrowed | **Accepted.** It has no forgery |

These were read by another model, which wrote none of them.

| Change | Verdict |
| --- | --- |
| `e91ae321`, two tests of the set that a driver sleeps on | **As strict,** for the new interface. One case is gone: a member that is quiet again once it has been read. One is new: a number that is closed while a copy is readable |
| `0363ef3a`, two tests that read their counts through `Roll` | **As strict.** No assertion changed |
| `d8c95239`, a ticket's selector | **As strict** |

A third tester, which wrote none of the product, read these.

| Change | Verdict |
| --- | --- |
| `15e8287f`, the stages of a new seat move from `check/air.rs` to `entrance.rs` | **As strict.** The choice of view and the clock are the same, and no verdict reads them. With *saved* made to copy *chosen*, one of the checker's 169 tests fails |
| `3a14a39a`, marks look for their titles in the reference | **As strict.** The whole page counts and not one section, but the page is only that list |
| `64058317`, a revoked device's page | **Stricter.** No assertion went, and it must not read *Expelled* |
| `49a67489`, waits in the browser tests | **As strict.** No assertion or limit changed. No browser test now gives a command between a call's start and its first save |
| The judge's own: `orders_in_turmoil` answers until no order waits | **As strict.** It still wants every count complete. On seed 880031 the old story broke 7 of 156 claims, and the new none, on one build. Nobody else has judged it |
| The judge's own: promises M144 and N263 | They follow the manual. No rule judges either |
| `869ac4d5` and `0fea82b8`, waits in seven tests | **As strict,** but that a text's `away` may now be empty for a moment. Its first list must still be whole |
| `957ab3e7`, an error in a page fails its test after the other clean-ups | **As strict.** With Node 20, a hook that another hook adds does run, and its rejection fails the test: tried on a test of two lines |
| A test of recordings is left out on Windows | **As strict on Linux.** Wine refuses to delete the folder of an open file, so the scene could not be set |
| The lab catches a count that leaves out the dropped | **Stricter.** One rule more, with a sabotage of its own. Read, not run |
| The posts of 1,500 calls are of 216 bytes, and have pulses | **As strict.** The load grew and the limits stayed |
| `ceb0efea`, two tests of those who are let back | **As strict.** One lost its control, since the call that it left out is gone. With the withholding turned off in `shut_out`, both fail |
| `00c074dc`, a ticket beside a heedless leader; `2b4c2867`, a sleeper's alert | **Stricter:** a mark is gone. **No wider:** the two new marks are on new tests |
| `d85890c7`, the chain's file; `945ba9c7`, a watcher who was long away | **Stricter:** 11 MB for 17, and a wait that lets the bug show, by its author's word |
| `ce854acf`, a scrolled page and a press's end | **Stricter** in the first. In the second the button may now take longer to return, and the assertion stands |
| `0a4a88b1`, an expelled member hangs up and is not killed; waits for a view in five command tests | **As strict.** Only the scenes changed. That story no longer kills anybody just after an expulsion |

Another model, which wrote none of the product or of these tests, read the rest of the last changes for 0.8.0. It ran none of the Rust or browser tests.

| Change | Verdict |
| --- | --- |
| `eb03fd49`, `orders_in_turmoil` answers until no order waits | **As strict on counts,** which must still all be complete and true. It could hide one thing: an `acknowledge` that exits with 0 and does nothing is now tried again. The old story caught that only if just one order waited, and the commands' tests still demand it |
| `700d6dfe`, five waits for a view in command tests | **As strict.** No assertion or limit changed. Flo's wait takes only her first view, and her list must then still be herself alone. No terminal test now expels somebody whom the screen shows and the disk lacks |
| `4b01c6f7` and `e4a42614`, the renaming | **As strict.** In the lab's checker and the command and browser tests, only names and layout differ, word by word: no number, operator or string |
| `565c10ec`, the wire is pinned anew | **As strict.** Only names differ. No field or variant has moved |
| `ea1e6f85`, `f323e85d`, `34fe9eda`, `47a479b9`, `d90aa896`, `005fc6c9` and `cd9ae20b` | **Stricter.** They add tests and assertions, and take none away. The test of `report` has no stuck peer, which the manual promises |
| `ca8a0186`, promise N263 | **It was still too low.** Orders have 4 MB of their own, so the kept rows take 41 MB |
| `9f937fe6`, the simulator reports only a timer that ended a sleep | **As the real driver does,** by reading both. It changes what a simulated peer is told, and no rule of the checker |
| `bb25f229`, browser tests wait two frames after a resize, and one reads two boxes in one look | **As strict.** The wait is fixed, nothing is tried again, and the bounds are the same. A part with no height now fails too. A fault that lasts only those two frames would pass |
| A tap waits for its click, and is made again if its button slid from under the finger | **A little wider.** That once failed a test. It is excused only if the page itself marks the button as moved, and twice at most. A page that jumps once under a finger now passes |
| A test's cable is unplugged at its end; two boxes are read in one look | **As strict** |
| A handset's traffic is divided by the measured time | **As strict.** The limit is still 80 kbit/s. The old sum was too high by however late the pause ended |
| *With Texts open* waits for each scroll | **Stricter:** a text in sight must now become read. The test sends the scroll's event itself, so it no longer has a scene come between the two |
| Waits in eight browser tests | **As strict** in what they assert. Three moments are no longer tested: a second Space within a frame of the first, End shift before the settings' socket is back, and a wrong headline after a ring's answer that mends itself |
| `5dff0215`, a unit test closes its store before it replaces the file | **As strict.** No assertion changed, and what follows reads the folder afresh |

## The changes for 0.9.0

A model read every test, story and rule of the checker that was changed since `53cce0b4`, but for those of the plan, which it had written. It ran only what the last column names. It ran no browser test and no story of `checks/`.

| Change | Verdict | Run |
| --- | --- | --- |
| First bytes, tickets and the home's version, in about forty tests | **As strict.** No test still looks for a first byte of version 7, and so for nothing | |
| Sixteen tests and two stories give more yeses, or wait out the dropped, before an expulsion | **Rightly outdated:** no outage makes fewer yeses do. Those of outages now also demand that nothing carries unasked | |
| The checker blames only those who sat in a call once the bar existed | **Wider,** for signers of a recovery alone. Its new story has both sides | A regroup that forgets its bars is still caught. No sabotage reaches the widened branch itself |
| An order and a notice of one instant are told apart by their places | **Wider by one instant,** and rightly | With orders given to the shut out, one that is written 5 ms after the notice is caught |
| Leavers are judged by their own hang-ups | **Stricter** on who may read: from 3 s after the hang-up, and no longer after its record. **Wider** on who is owed: a reader who was not beside the author for 3 s may be named instead | With stays ignored, a leaver who opens a dead spot's text is caught in a directed scenario. With only the striking of leavers off, 17 of 40 seeds fail `progress`, against 1. Six seeds of the search did not show the first |
| An alert may be handed on outside its view | **A new rule** for a new way: never a text, and never to the known barred | |
| The deputies' rules keep out lapsed walk-ins, and whom a revoked deputy had revoked | **Stricter.** But they blame only a speaker who holds the enrolment, so they excuse a leak through one who does not | With lapses ignored, 4 of 40 seeds fail `secrecy` |
| Counts go by name: cards, the lab's recorder, the fleet's sheets, a cancel counted apart, a story's base | **As strict,** and the story is stricter. A channel that the lab does not know is now skipped, where it was a panic | Counts without the plan are caught |
| Three marks of notes and one of a frozen call are gone | **Stricter.** The test that a sleeper is *named or reached* went, since it must now be reached | |
| A void deputy's revocation binds; a card with rights is one paper; two statuses are refused; a CAP Cancel names its chain; a search keeps the red row; *Pair again* asks | **Rightly outdated,** each by its fix | |
| Paging of notices may repeat three | **Wider by three notices.** The union must still be exact | |
| A board's unit test lost its assertion that an old summary with an alert is red | **Moved,** by its author's word, to the tests of alerts | |

**Marks of one seed.** Each scenario was played on seeds 7301 to 7500, with `53cce0b4` and with that day's main and the mend for a member's stale seat.

| Scenario | Fails before | Fails after | Verdict |
| --- | --- | --- | --- |
| `lab_dropped_follow_a_closing` | 6 | 5 | **Accepted.** Only `time`. The parent has that gap, and [a mend was tried](bugs/false-cap-at-the-only-bridge.md) |
| `left_call_gains_a_companion` | 27 beyond its marks, none on safety | 41, and 11 on `integrity` | **Refused as it stood.** In those that were read, such as 7329, peer 1's text counts "0 of 8" within a second of its writing, where the checker expects 10. That was not traced, and safety is never marked. "Beyond its marks" is by a script that only approximates them |
| `dishes` | | | Not checked: 200 seeds take hours |

## With the faster heal

The verdicts are in [their own entry](judging-the-faster-heal.md), and the later ones [with the search](search-after-the-faster-heal.md#changed-tests-judged-by-reading) and [the old ticket](bugs/old-ticket-is-slow-after-a-regroup.md).
The checker of texts was found too loose, and is still so.

**Nobody has judged** the rewording of M106, which now lets [a roll call sound on a muted channel](bugs/muted-channel-sounds-texts.md) and so promises less quiet, nor the edits to tests that came with the last mends of guests' tips and of stays.
