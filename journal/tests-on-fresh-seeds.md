# How often the lab's tests fail by chance

Area: testing. Status: decided.

## The question

Several changes of timing were about to land together, and each deals every pinned seed again. Which tests would go red with no new fault, and which of those faults could be mended first?

## The rates

Each test that takes `MUSTER_SEEDS` was played at `b0ae8d40` from seed 1001 on, for 12 s of a core or 64 seeds. That was 12,306 runs of 323 tests, and 23 failed. 38 tests had fewer than nine seeds, so the costly ones are hardly measured.
The rows with 200 seeds or more are from longer runs.

| Test | Fails beyond its marks | By what |
| --- | --- | --- |
| `left_call_gains_a_companion` | 51 of 300 | [A full backhaul](a-full-backhaul.md#four-faults) |
| `a_call_closes_though_its_members_meet_only_somebody_who_waits_for_a_seat` | 9 of 64 | Mended, see below |
| `channel_collapse_halow` | 1 of 8 | A wait of 10.8 s on a full radio |
| `narrow_after_a_queue` | 1 of 23 | A gap of 540 ms |
| `limit_with_no_queue` | 14 of 200 | The turn passes to a second talker, who must find the limit too. The seed decides that, and no timing |
| `three_regroups_merge_though_one_has_expelled_the_dead`, which plays 150 | 6 of 600 | Mended, see below |
| `nobody_repeats_for_a_listener_who_has_missed_only_the_end_of_a_talk`, which plays one | 7 of 24 | Mended, see below |
| `lab_dropped_follow_a_closing` | 11 of 600 | [A bridge that is found late](bugs/false-cap-at-the-only-bridge.md) |
| `hidden_from_each_talker` | 4 of 200 | The same, or that its mark does not show |
| `farthest_hidden_site` | 3 of 200 | The same, for up to 1.3 s |
| `late_envoy_after_a_split` | 4 of 200 | Gaps of up to 1.5 s |
| `late_signer`, `strangers_beside_a_thief`, `cap_not_found`, `cap_not_found_channel` | 1 of about 60 each | Not traced |

No test failed on safety. A test plays nine seeds, so one that fails on 3% is red on a quarter of all deals.

## What was mended

- [The chain of handovers](a-stay-changes-in-place.md) in `six_regroups_at_once`.
- [The leader's old address](bugs/leaders-old-address-spent-the-one-word.md), which failed the test of `stuck` above.
- [A mover's closed voucher](bugs/mover-kept-a-closed-voucher.md), and [a bridge for a talk that had ended](bugs/bridge-for-a-talk-that-had-ended.md). The survey had missed both: it gave the one too few seeds, and played no test that takes no `MUSTER_SEEDS`.

## What was tried in vain

The rules are in [a patch](merging-with-less.patch), each behind a letter in the environment variable `X`. Its two halves apply apart. The rows are seeds 91001 to 91120 of `six_regroups_at_once`.

| Rule | Break `progress` | Mean wait, ms | Drops at the radio |
| --- | --- | --- | --- |
| None | 53 | 2,003 | 306 |
| A mover whom a member looks after is not sent to each further door that answers (`a`) | 52 | 1,996 | 304 |
| Nor one who is only told that the call has stalled (`b`) | 55 | 2,005 | 304 |
| On a channel, a branch fetches a relative of half its size or less, whatever their ranks (`s`) | 53 | 1,999 | 306 |

The timelines show a mover set out for the same branch dozens of times, and we took that for a storm of knocks. But only a new door starts the knocks again, so it costs little.
They also show nine people cross a thin link into a branch of two. But `s` changed the violations of only 3 seeds. In the three timelines that were read, most who move are following a regroup out of a frozen branch, which is no merge.
In `left_call_gains_a_companion` it gained nothing either: 14 of 100 seeds fail beyond the marks, against 13.

## Expected failures that rest on one seed

Each of the lab's tests that is expected to fail, and plays one seed, was dealt up to twelve other seeds. The costly ones had one to four. Only `slow_site_is_outrun` passed by luck, on one deal of four. It now goes on to eight further seeds if its own holds.
