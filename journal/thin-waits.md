# Sending less: what has landed, and what waits

Area: transport. Status: decided.

The work on thin links was built as a whole, and stayed out because it deals every simulated run anew. Its two largest gains have now landed, each in a form that leaves most other runs the same.
[thin.patch](thin.patch) holds the rest, which is **not in the product.** Figures are simulated, unless they are said to be real.

## What has landed

| Change | Entry |
| --- | --- |
| A device that has lost several calls has one bound on its knocks | [Knocks](a-knock-crosses-once.md#the-form-that-landed) |
| Trees as deep as the uplinks need, and a wide member does the work | [Trees](deep-trees.md#the-form-that-landed) |
| A limit that drops, and has no queue, is found | [Help from the network](help-from-the-network.md) |
| Late wakes in the simulator, the count of holes, starved peers who wait longer, and voice before the vote | [Voice and the vote](voice-and-the-vote.md) |
| No hold for frames that a split has cost | [Holds](holes-and-holds.md) |
| Idle pairs behind a carrier or a NAT fall almost silent | [Pairs](what-pairs-cost.md) |
| A straggler asks each member in turn, and an introducer is told for longer | [Knocks](a-knock-crosses-once.md#met-on-the-way) |
| A call whose only voters are all voted out is closed, and a crowd's last entrants wait for no certificate | [Below](#faults-that-the-new-deals-showed) |

## Against the aims

"Before" is 0.7.0 (`f05c4af6`). The seeds are from 88001, and no form was chosen on them.

| | Aim | Before | Now |
| --- | --- | --- | --- |
| Back in range on three channels and 200 kbit/s, 8 seeds: p50, and each run's p99, ms | 900 at p99 | 1,730; 1,835 to 5,817 | **266; 296 to 817** |
| The same: runs that keep every promise, and that also meet the bound | 8 and 6 | 7 and 0 | **8 and 8** |
| Six channels on 280 kbit/s, likewise | 1,000 at p99 | 3,382; 4,106 to 7,265 | 515; 833 to 1,272 |
| The same: runs that keep every promise, and that also meet the bound | 8 and 6 | 6 and 0 | 7 and 3 |
| 29 on 170 kbit/s beside five wide members, 4 seeds: played, % | 92 | 43, 69, 75, 59 | 88, 96, 95, 93 |
| 36 on 140 kbit/s, likewise | 94 | 51, 80, 81, 80 | 82, 83, 84, 85 |
| Those eight runs: how many break `time` | 0 | 8 | 7 |

So of these four scenarios only the first meets its aim. The run of six channels that breaks `time` is not traced. **The other aims are missed,** and these two changes do next to nothing for them:

- **Half the control on hard seeds.** Not measured again. The whole patch saved 3 to 4% of the datagrams, and 16 to 21% of the bytes.
- **A silent site behind a NAT on 10 kbit/s.** Not measured again. It was 71 up and 94 down, and 24 and 42 with the whole patch.
- **`time` and `progress` on 0.5% of 10,000 small seeds, and 5% of larger ones.** Neither was played. On 120 fresh seeds of up to 12 peers, two fail, with the two changes and without.
- **Every thin, field, radio and hard scenario on eight new seeds.** Only those above, and those in the two entries, were played.

### What the two cost elsewhere

Against the product just before them, 36 of 40 fresh seeds of up to 12 peers are the same byte for byte. On 120 others no run raised an alarm of safety. A run's median wait was 307 ms and is 305, and the p99 of all is unchanged.
No test of the lab went red, `left_call_gains_a_companion` among them. That one still passes by its luck: its [four faults](a-full-backhaul.md#four-faults) are not mended.

A device on several wide links that was out of range returns about 40 ms later. A device with **one** call on a thin uplink still fills it, and is back after 1.4 s.

## What waits

| Change | Its own gain | Its cost, or what it misses | Entry |
| --- | --- | --- | --- |
| Every knock's bytes cross once | Knocks and answers on hard seeds: 702 to 372 kB a run | A fifth more of those datagrams, and a round trip at a guessed door: `split_33_27`'s median goes from 370 to 435 ms | [Knocks](a-knock-crosses-once.md) |
| Downloads are paced, sent once and stopped. No test of width behind a queue | A third fewer bytes of downloads to ten newcomers behind 500 kbit/s | [They still collapse](a-full-backhaul.md#ten-newcomers-behind-500-kbits) | [Downloads](downloads-by-site.md) |
| Fewer probes, echoes and bulletins | 6.5% less control on hard seeds. At rest, 285 to 163 datagrams a second | Waits are 2 to 3% longer | [Pairs](what-pairs-cost.md) |
| A thin hub's bulletins go down a tree, and late audio starts no search | 36 on 140 kbit/s once lost 12% of frames, where they lost 25% | On top of the trees that landed, [neither gained](deep-trees.md#the-form-that-landed) | The same |
| Shorter headers | 3 to 4% of a bundle's bytes | It changes every run | [Trees](deep-trees.md) |

The rest of the patch mends tests that those changes turned red. [Those of paths](relays-that-lead-nowhere.md) have their own entry, as has [a slow site](a-slow-site.md), which it does not mend.

### The whole patch, as it was measured

That was before the two parts landed, and shortly before its last mends. The first two rows compare it with the product of that day, and the rest with 0.7.0.

| | Aim | Before | With the patch |
| --- | --- | --- | --- |
| Control on 60 hard seeds: datagrams, and MB | Half of each | 469,989 and 97.1 | 452,173 and 76.4 |
| The same on 100 others | | | 3% and 16% less |
| 1,000 fresh seeds of up to 12 peers: `time`, and `progress` | 5 in all | 14 and 2 | 11 and 2 |
| The same: a run's median wait, and p99 of all, ms | | 229 and 3,363 | **244** and 3,397 |
| The same: air used, % | | 11.9 | 11.0 |
| The same: the worst gap, s | | 4.5 | **9.7** |
| A device that comes back into range on 200 kbit/s, 4 seeds: p50 and p99, ms | 900 at p99 | 1,656 and 2,704 | 222 and 335 |
| One with six channels on 280 kbit/s, likewise | 1,000 at p99 | 3,309 and 6,136 | 462 and 1,105 |
| A silent site behind a NAT, real, kbit/s up and down | 10 and 10 | 71 and 94 | 24 and 42 |

No run of the 1,000 raised an alarm of safety. The difference in failures is within chance. That in the median is one that luck gives less than once in 20, and neither it nor the worst gap is traced.
Larger seeds were not played, nor most scenarios of thin links on new seeds. **So it cures one flood, saves a fifth of the bytes, and misses the other aims.**

## Why the rest waits

Any change of bytes or timing deals some 2,000 runs anew, and about ten tests then go red, each over a real fault, and mostly an older one. The first time that this work met the whole lab, 23 of 2,130 were red.
After a round of mends it was 14, and the mends for those turned others red. All but one were then mended, or changed and judged.

That one fails on an eighth of all seeds, with the patch or without it, over [four faults that no rule moved](a-full-backhaul.md). There were two ways to make it pass, and we took neither.

- **A lucky deal.** One set of rules passed its nine seeds, and failed more of the others. To ship that would be to rerun a test until it passes.
- **A wider mark.** The gaps are real, and a design could avoid them.

## Faults that the new deals showed

| Test | Cause | Mend, and what it gave |
| --- | --- | --- |
| `newcomers_have_no_view` | Two of three were voted out, and the third had restarted. The two were a quorum on paper, so the third founded no closing, and they might not | A closing is called for when all who still have votes are voted out. One seed of 59 waited 16.8 s, and now 2.5. It has no test but that seed, which the product's deal may not show |
| `a_rush_with_an_old_ticket…` | The last entrant waits until the others have shown the newest view. On thin uplinks the leader's probes overtook its certificate, so 48 were heard and 4 had shown it. Nobody was asked again for 500 ms | After 120 ms the view before will do. See below |
| `all_move_twice` | All moved between their votes and the count. The checker timed one member from when it was handed a ticket, 1.5 s before any quorum had addresses | The checker waits while half have no address and nobody has counted the vote. That is [judged](changed-tests.md) |
| `an_expelled_member_cannot_crowd_out…` | A door keeps the knocks that it has answered, and the test counts the knocker's memory too | A knocker keeps no bytes of a knock that it may never send. The door's 64 stay |
| `a_split_of_33_and_27_with_a_restart…` | Not traced. Its longest silence is 2,820 to 3,100 ms by seed, against a bound of 3,000 | Whole knocks for the first half second gave 20 ms. With the patch it passes **with nothing to spare** |
| `six_regroups_at_once` | Not traced: somebody who rejoins 33 ms after hanging up waits 10.1 s. The product does so on 2 seeds of 30 | None. It passed on the next deal |

The rush's mend removes the wait that was traced, and we could show no gain beyond that. Taking the view before from the first moment gave a mean of 1,140 ms on ten other seeds, against 1,095:
the downloads are then the limit, and one run took 2,150. Asking again, in the place of that, mended the test's first seed and broke its second.

Tracing `all_move_twice` also showed that a long wait for a heal spends a device's budget of whole knocks, so the doors of a new ticket get only taps. That costs a round trip. Exempting them did not mend the test, and is left out. [The patch of rules](a-full-backhaul.patch) has that as `named`, and the two other forms of the rush's mend as `sh` and `pr`.

## Alarms of safety

These showed on builds of this work. It decides none of these matters, so the faults were most likely the product's or the checker's. The linked entries say what became of the first two.
The seeds of `integrity` were not played again after the later mends of counts.

| Promise | Where | What |
| --- | --- | --- |
| `minority` | `left_call_gains_a_companion`, seed 123 | A member believes in a quorum 2 s after a split, and [scouts a relative](bugs/scout-without-a-quorum.md) |
| `minority` | Seed 1000770001087 | A scout is [moved with no vote of its call](bugs/going-back-on-a-channel.md) |
| `integrity` | Seeds 1000770001106 and 1000950001480, and seed 7 of that scenario | The count of a text's readers |

Each showed on one build along the way, and the whole series may play those seeds otherwise.

## How to land the rest

1. Mend the [four faults](a-full-backhaul.md#four-faults), each with a scenario of its own that fails on every seed. They are in the product too, so that can come first. Judge by 200 seeds, and not by nine.
2. `git apply journal/thin.patch` on **`0d6e0ad5`**. It is one diff, and passes `cargo check --all-targets` there. No test was run on it. It has no changes of the manual.
   It puts the wider forms of taps and trees in the place of those that landed. It also holds the counting among many talkers and the parity for entrants, which were taken back.
3. Delete `crates/link/tests/wire/7.txt`, and write it again with `cargo test --test wire -- --ignored`. If 0.8.0 has been released by then, raise the wire's version first.
4. Trace the median of small seeds. Taps are the likely cause, since [the rules that won it back](a-knock-crosses-once.md#winning-the-round-trip-back) are mostly for large calls.
5. Play the whole lab, and mend what is red. Land every change that touches most runs before that, since each deals them all anew.

Better still, take one part at a time, and look for the form of it that acts only where its fault is. Both parts that landed kept most of their gain that way.

The smaller patches beside these entries were written on earlier states of this work.

## A changed test: a guest's link is silent until it is used

`a_guest_that_is_seated_during_a_one_way_cut_is_relayed` relied on the probe that opening a guest's link used to send. It now probes at that moment itself. Its assertion and timing stand.
A model that did not write the change judged it **as strict**.
