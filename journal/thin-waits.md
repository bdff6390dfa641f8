# Sending less: built, and waiting

[thin.patch](thin.patch) holds the work on thin links, as a series of commits. **None of it is in the product.** With it, several seeded tests are red that pass without it.
One of those has no mend that we could show to be more than luck. Figures are simulated, unless they are said to be real.

## What it holds

| Change | Its own gain | Its cost, or what it misses | Entry |
| --- | --- | --- | --- |
| A knock's bytes cross once | Knocks and answers on hard seeds: 702 to 372 kB a run. Back on the air behind 200 kbit/s: 3.0 to 0.4 s at p99 | A fifth more of those datagrams. `split_33_27`'s median goes from 378 to 440 ms. `busy_call` is not measured | [Knocks](a-knock-crosses-once.md) |
| Downloads are paced, sent once and stopped. No test of width behind a queue | A third fewer bytes of downloads to ten newcomers behind 500 kbit/s | Only 4 of 40 of them get on the air, where 1 did | [Downloads](downloads-by-site.md) |
| Fewer probes, echoes and bulletins | 6.5% less control on hard seeds. At rest, 285 to 163 datagrams a second | Waits are 2 to 3% longer, and no rate of failure moves | [Pairs](what-pairs-cost.md) |
| Idle pairs behind a carrier fall almost silent | A real silent site: 71 and 94 kbit/s become 24 and 42, of which shorter knocks give 10 each way | The aim was 10 | The same |
| A thin hub's bulletins go down a tree, and late audio starts no search | 36 on 140 kbit/s lose 12% of frames, where they lost 25% | Every such run still breaks `time` | The same |
| Shorter headers, and trees as deep as the uplinks need | With a few wide members, 83 to 94% played, where 54 to 67% was | With none, 62 to 89%, against a bound of 94 | [Trees](deep-trees.md) |
| No hold for frames that a split has cost | One scenario broke `time` on 10 seeds of 12, and now on none | | [Holds](holes-and-holds.md) |
| A count of holes, and late wakes in the simulator | Measures only | The checker's change is not judged | The same |
| Starved peers wait longer, and voice leaves before the vote | A real heal on six cores breaks promise 5 in 4 runs of 21, where 7 did | Merges are a tenth slower | [Voice and the vote](voice-and-the-vote.md) |
| A limit that drops, and has no queue, is found | Its check with real peers passes | | [Help from the network](help-from-the-network.md) |
| A straggler asks each member in turn | A trap that failed 3 of 7 variants passes all 8 | | [Knocks](a-knock-crosses-once.md#met-on-the-way) |

The rest are mends for the tests below, and one by which a channel's regroup gives out its inherited ticket. That one spares a merge a view, and deals every such run anew.

## What could land alone

- **Late wakes, the count of holes, starved peers and stints** are meant to leave every simulated run as it was. `bench/same.py` has not been run on them, and they change the order of a real driver's wake.
  Their gain was measured together with a key that is sent unasked, which does change runs.
- **The limit that drops** changes 1 small seed of 150.
- **The straggler's turns, and the introducer's,** need nothing else in the series. Both mend faults that the product has.

## Why it waits

Any change of bytes or timing deals some 2,000 runs anew. On the unchanged product, nine other seeds turn 8 of the 192 tests of `found` red. So about ten reds come with any such change, each over a real fault, and mostly an older one.

The whole lab was played once on this work, together with the changes to tickets and the radio check: 23 of 2,130 tests were red. **It was not played again after the mends,** each of which may have dealt others anew.

| Test | What became of it |
| --- | --- |
| `left_call_gains_a_companion` | **Red,** on two of its nine seeds when last played. 13 of 80 other seeds fail, against 7 of 60 before. [No rule that was tried](downloads-by-site.md#the-test-that-passes-by-being-slow) mends it |
| `site_misses_views` | **Red:** 700 ms without a key. [An unfinished mend](borrow-next-door.patch) gives 540 |
| `co_movers_miss_a_key` | **Red.** Two move, and the one who stayed has an empty disk. It is the known issue of two who move together, but breaks `progress` |
| `hidden_from_each_talker` | **Red,** since its bug does not show on seed 8. The scenario must pin who leads, and that change be judged |
| `newcomers_have_no_view` | **Red.** Two are voted out and the third has an old disk. By reading, nobody can found the closing |
| `regrouper_and_all_move` | **Red:** 780 ms, and 520 with [one more patch](a-bridge-comes-back.md) |
| `an_expelled_member_cannot_crowd_out_a_joiner_by_knocking` | **Red:** memory grows by 416 kB, where 400 is allowed. Not traced. A door now keeps the knocks that it has answered, which may be why |
| `camp_and_rest` | Mended, by [two rules](holes-and-holds.md#three-more-from-new-luck). The second turns `too_many_half_on_one_radio` **red** |
| `too_many_talkers` | Mended, with 80 ms to spare |
| `cap_not_found_channel` | [Passes](two-caps-found-late.md) by a few milliseconds |
| `token_bucket_deep` | [Mended](two-caps-found-late.md) |
| `expel_no_multicast`, `one_who_is_apart_once_more_is_told_of_again` | [Mended](a-bridge-comes-back.md). The first was played again only through the command |
| `a_minority_follows_two_closings…`, `a_rush_with_an_old_ticket…` | [Mended](a-knock-crosses-once.md#met-on-the-way) |
| `whoever_is_voted_out_of_a_frozen_call…` | Mended, for camps of up to 16 |
| `a_talker_who_regroups_as_the_cut_heals_is_heard` | Its bug no longer showed, so the test now heals at two times |
| `a_closing_gives_no_seat_to_somebody…` | The test had a race, and is changed. That is not judged |
| `memory_stops_growing…`, `each_rule_is_needed` | Mended with the tickets |
| Three slices of the search, on seeds 10000000142 and 30000000000019 | Left to the work on texts. Not played again with this patch |

**Alarms of safety.** The two of `minority` have been judged, and are open: the first is the product's fault, and the second the checker's. Those of `integrity` are not traced. The changes here decide none of these matters, so the faults may be in the product too.

| Promise | Where | What |
| --- | --- | --- |
| `minority` | `left_call_gains_a_companion`, seed 123 | A member believes in a quorum 2 s after a split, and [scouts a relative](bugs/scout-without-a-quorum.md) |
| `minority` | Seed 1000770001087 | A scout is [moved with no vote of its call](bugs/going-back-on-a-channel.md) |
| `integrity` | Seeds 1000770001106 and 1000950001480 | The count of a text's readers. Those builds lacked later mends of texts |

Each showed on one build along the way, and the whole series may play those seeds otherwise.

## How to land it

1. `git am journal/thin.patch`, on the commit that added this file. The commits were written in another order, and the last one reconciles them, so those before it may not build. The whole passes `cargo check --all-targets`, and no test has been run on it.
2. Delete `crates/link/tests/wire/7.txt`, and write it again with `cargo test --test wire -- --ignored`. If 0.8.0 has been released by then, raise the wire's version first.
3. Mend `left_call_gains_a_companion` as a kind. The best untried idea is to name an entrant's site in the proposal, so that one envoy serves it from the first frame.
4. Win back the round trip of `split_33_27`, and measure `busy_call`.
5. Play the whole lab, mend what is red, and have the changed tests and the count of holes judged. Compare with `bench/versus.py`.
6. Take the limit that drops out of the README's known issues, and the first line out of each entry above.

The smaller patches beside those entries were written on earlier states of this series.

## A changed test: a guest's link is silent until it is used

`a_guest_that_is_seated_during_a_one_way_cut_is_relayed` relied on the probe that opening a guest's link used to send. It now probes at that moment itself. Its assertion and timing stand.
A model that did not write the change judged it **as strict**.
