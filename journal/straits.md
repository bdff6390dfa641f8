# A window for control on thin links

Area: transport. Status: decided.

## The problem

Of 5,919 fresh seeds of up to 12 peers, 129 broke promise 5 at `9a6fb81d`, and 79 of those had a cap or a backhaul with a queue, a late key or a silent speaker. A scratch build named the frames of every datagram,
and a script summed what was offered to the full queue during each gap, in percent of the link:

| | Gaps | Voice | Proposals | Downloads | Knocks, answers, wishes | Repairs | Challenges, pulses, searches |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A backhaul | 35 | 26 | 19 | 19 | 18 | 9 | 15 |
| An uplink | 17 | 48 | 35 | 20 | 12 | 3 | 10 |

So no one message was to blame, and the whole was only about a third more than fitted. Much of it was sent twice or more:

- A receiver reports holes after a pause of 15 ms, and a thin link spaces fragments further than that. The sender then repeated what was still in the queue.
- Timeouts came from round trips with no queue. A proposal was repeated for a second after its view had been chosen and fetched elsewhere.
- With a round trip of 20 ms, each new link traded about fifteen challenges and echoes before the first got through.
- A new leader assumed a cap of 2 Mbit/s at least, on 234 kbit/s, and with a cap it sought none.
- A talker at a site watched only its own site's listeners. It never learnt of a full backhaul, and sent each bundle across with the one before.

## The decision

A gate that slowed all control as waits grew had been tried, and traded gaps for stuck joins. A window differs in that it keeps the link busy: what it holds back would have waited in the router anyway.
It needs no estimate either, since the queue itself delays the replies. It replaces the fixed pace of 600 kbit/s for downloads across a backhaul.

## What each part gave

The pool is 147 seeds with a cap or a backhaul that had failed or come near it, each played with two new sets of dice. Differences under about ten are chance. Waits are the geometric mean of each run's p99, plus 50 ms.

| Of 294 runs | Break `time`: uplinks, backhauls | Break `progress` | Wait, s: uplinks, backhauls |
| --- | --- | --- | --- |
| `9a6fb81d` (one set of dice, doubled) | 72, 60 | 2 | 3.07, 2.66 |
| Windows, no repeat into a queue, slower questions, short repairs, the leader's true cap, and word of short air | 51, 34 | 7 | 2.93, 2.40 |
| **And waits from other sites, bundles that cross once, and withdrawal: kept** | **42, 33** | 7 | 2.87, 2.38 |
| And dearer knocks, a ceiling on the window after a queue, word of short air in every small call | 41, 34 | 4 | 2.77, 2.53 |
| *An earlier trial:* one window of about 3 KB for everything, always, and five knocks a second | 34, 24 | 3 | 2.86, 2.51 |
| *The same* only after a queue, with 2 KB, no tests of paths and no copies through relays | 31, 17 | 13 | 3.46, 2.95 |

On a first pool of 128 the rules against repeats took 49 failures to 41 by themselves, and a window that doubled freely added nothing to that count. It shortened the gaps.

| `backhaul_storm`, 30 seeds | 375 kbit/s: break promise 5; p99, ms | 20 members: the same |
| --- | --- | --- |
| `9a6fb81d` (12 seeds) | 7 of 12; 1,464 | 4 of 12; 1,441 |
| Windows, and no repeat into a queue | 15; 1,749 | 0; 1,421 |
| And questions 120 ms apart | 16; 1,514 | 1; 1,102 |
| Or word of short air | 9; 1,426 | 0; 1,146 |
| All that was kept | 6; 1,305 | 2; 992 |

Those figures are from before the change was rebased on new bridges, on voting ahead and on the one lookout. After that, two builds near the last had 92 and 98 failures in the pool, for 75. Relayed voice
had become the largest load in the backhauls that failed, at 19%. The three changes were not told apart.

## What failed

- **The strict windows** win in the pool. They would make a join on good links take several round trips more, and with the limit on knocks `dishes` took 5.5 s for 2.6.
- **A window alone yields to chatter.** At 375 kbit/s, datagrams of under 150 bytes took four fifths of the link, and the view that would have ended them waited behind the window's floor.
- **A cap that may only double in 2 s,** for token buckets, took 34 failures on uplinks to 30. Two runs then had gaps of 6 and 7 s, most likely under a false cap that stayed.
- **Routes planned by a cap that has just been dropped, or by any talker's:** 68 failures of 231, against 59.
- **No pairs of marks for control.** The windows seemed to replace them, but the longest gap on uplinks went from 566 ms to 667 on average, beside two small changes. They stay.
- **Slower growth.** Doubling overshoots by a whole round trip: 148 ms of queue in the unit test. [A patch](slower-growth.patch) grows by 80 ms' worth, or by half on a long route, and gives messages longer
  to arrive. Without the longer time, 256 KB did not cross 600 ms and 30% loss on 2 seeds of 60. The pool showed no gain, and it changes most runs with a window, so it is not applied.

## What it costs

`heal_on_1_mbit` took 1.9 s for 1.5 with a window behind its cap, so large calls with a measured cap have none. In `found/backhaul_control`, four who join across 450 kbit/s take 633 ms for 416, and 99.0% of frames are played for 96.2.

## What the tests then showed

| Sign | Cause | Mend |
| --- | --- | --- |
| A false cap on a route of 300 ms | A burst's last mark passed for lost while it was on its way | A later head must have passed it, and the weather must not be rough |
| A narrow path was never found | Its messages were withdrawn before they could stick | One that has gone unanswered on a link with room stays |
| Read in the code | A member says that it lacks a key only once that is late, so its first word of a view withdrew the keys behind it | Keys are never withdrawn |
| `too_many_half_on_one_radio` had gaps of 8 to 24 s | The leader's window stayed at its floor behind the unicast of a keyless camp. A proposal left 2.5 s late | Shards cross freely where many talk. With fewer confirmations and searches too, gaps are 2 to 3.5 s. With the confirmations they were 3.7 to 8.9 |
| `radio_storm` broke promise 5 | Dropped multicasts drew searches, and bridges then repeated them | No search in a throng. Stopping complaints too saved air and lengthened the gaps. It still broke the promise on one seed of three |
| `camp_returns` took over 10 s to form on about one seed in six | The call outran its slow site, which lost the key | A rest between views, and no window within that site. Each alone left 2 to 4 failures in 12, and both none. So few seeds prove little |
| `queue_that_has_gone` | A talker's floor was more than its voice left | It lets its queue drain: 5 failures of 120 became 3, and 58 of 154 in the pool 50 |
| `lone_bridge` dropped six in reach | The bridge was found as the query went out, and the first to be heard only drew a new query for the rest | That now waits four round trips. Three seeds of 60 failed, and two still do |

Putting off tests of paths and repairs behind a full backhaul, withholding answers, and more marks on a shared radio gained nothing on those tests.
`left_call_gains_a_companion` failed on half of ten seeds. Its own passed again after a change of timing, and not by a mend.

| Seeds 601 to 640: break promise 5; p99, ms | `9a6fb81d` | `efb8764b`, with all else that changed |
| --- | --- | --- |
| `backhaul_storm` | 1; 897 | **4**; 730 |
| At 375 kbit/s | 25; 1,885 | 18; 1,368 |
| With 20 members | 29; 1,489 | 8; 1,319 |

At `efb8764b`, `dishes` broke promise 5 on seeds 602 and 607, of eight, and played 97.4% where it had played 99.2. With the windows alone it had played 99.2 too. None of that is traced.

## What is left

- Most failures on uplinks now have voice itself at 50 to 110% of a cap that its talker does not know: a token bucket, or a cap on a shared radio, whose queue passes for the radio's.
- Knocks, answers, tests of a path and relayed datagrams have no window.
- The budget's window for bulk still stands beside this one, since crowds need it. The pool was no worse without it in other calls.
- In `dishes`, a blocked leader is replaced in 1.8 s on some seeds, since nobody watches the hub closely where the air is short. The slowest waits are of people who join a blocked site's successor,
  and miss the view that merges it.
