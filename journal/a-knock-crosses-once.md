# A knock's bytes cross once

Area: transport. Status: decided.

The product has [a narrow form](#the-form-that-landed) of this: only a device that has lost several calls taps. The wider form, which the sections before that describe, waits: see [thin-waits.md](thin-waits.md).

All runs are simulated. Bytes include 28 of headers. "Hard" is 60 seeds of 9 to 12 peers with a cap, a backhaul or a slow radio.

## The problem

A knock is 450 to 950 bytes: it holds a signed request and a key package, or is padded to the length of its answer. It was sent whole each time.
A device that was out of range of six channels offered 1.6 Mbit/s to an uplink of 280 kbit/s, and so still seemed lost when the link came back.

On the hard seeds knocks were 30% of all control bytes, and their answers 9%. A scratch build told what became of each.

| Knocks | kB a run |
| --- | --- |
| Never answered | 215 |
| A repeat, to a door that had just answered the very same bytes | 139 |
| A repeat that was the first to be answered | 27 |
| New, and answered | 158 |

## The options

| Option | Why not, or what it gave |
| --- | --- |
| Fewer knocks, or slower | Three such rules were tried on 0.7.0, and gained nothing that chance would not |
| The keyless hail as a probe | Every neighbour replies to it, on whatever channel, so a sweep would save nothing. Not built |
| A byte budget alone | It must be 100 kbit/s for one returner to be quick, and five devices behind one backhaul then send more than they did. Not built |
| **A tap under the gate's key, for guesses and for repeats** | Below |

A tap has the knock's first byte and 32 bytes, which is the least to which another version replies. So a mismatch of versions is still told.

**A repeat must prove its address.** A knock's padding pays for one answer. If taps drew more, one forged knock would be an amplifier of twelve.
So a tap holds the last 8 bytes of the answer that it has had, and the door looks the knock up by those and the address.

**Many taps in flight must draw one knock.** Each names how often the knock has been sent, and a beckon for an earlier count is ignored.

**Slices come for a reason now.** A long knock was sliced after 400 ms of silence, which every cut gave. Now the door must have beckoned twice.

## What it gains, by itself

| | Before | After |
| --- | --- | --- |
| Hard: knocks and answers, kB a run | 702 | 372 |
| Hard: their datagrams | 1,225 | **1,456** |
| Hard: slices and tests of width, kB | 109 | 33 |
| Hard: all control, kB | 1,798 | 1,419 |
| Hard: on the air, p50 and p99, ms | 477, 5,458 | 520, 5,656 |
| `knocks_fill_the_uplink`, 4 seeds: p50 and p99 | 1,656, 2,962 | 244, 377 |
| Six channels on 280 kbit/s, 4 seeds | 3,475, 7,294 | 565, 1,677 |

The last row includes one pace of 50 taps a second for all the calls that a device has lost. There are more datagrams, since a door that is there costs four where it cost two.

## What it costs

A round trip, at any door that is only guessed. So whoever waits for a heal still sends the leader whole knocks, within 96 kbit/s for the device.

With the rules for downloads, against their parent, on three sets of seven fresh seeds:

| On the air, ms | Before | After |
| --- | --- | --- |
| `split_33_27`, p50 | 376, 377, 382 | **423, 445, 444** |
| The same, p99 | 665, 683, 758 | 721, 739, 721 |
| The same, runs of 21 that miss a bound | 14 | **21** |
| `small_calls`, p50 | 176, 175, 176 | 180, 177, 178 |
| The same, p99 | 844, 849, 891 | 923, 863, 820 |

So a large side returned about a round trip later, and `busy_call` then showed a second cost.

## Winning the round trip back

| Cause | Rule | Without taps | With them | With the rule |
| --- | --- | --- | --- | --- |
| A side that holds the old leader has no leader's door to watch, so it found the heal with a tap | The first door of each turn gets the whole knock. So does one that a sign has just pointed to | `split_33_27`, 3 seeds: p50 370 ms | 498 | 435 |
| | | The same with two talkers, 4 seeds: proposed after 127 to 146 | 165 to 170 | 124 to 140 |
| 96 kbit/s leave 70 ms between whole knocks, and a heal shows only when one arrives | That bound leaves out the leader's door, in a device's only call, if that is large and has shown no queue | A busy call of 60 with mostly cuts, 3 seeds: p50, p90 and p99 of 161, 207 and 292 | 174, 239, 315 | 162, 200, 292 |

Before the second rule, `busy_call` on 3 seeds had 141, 175 and 247 ms without taps, and 142, 191 and 286 with them. `leader_lost` had 139, 169 and 262, against 139, 169 and 259. Neither was played again after it.

The seats of `split_33_27` are proposed as soon as they were. What is left of its median, 30 to 65 ms, is not traced. Its p99 is worse too, 980 ms against 770. In the one run that was traced, that was a newcomer with an old ticket and about 40 KB to fetch.

The second rule gives up the bound for one case: a member of one large call, on a thin uplink that has yet to show a queue, knocks with 350 kbit/s for 15 s, as it did before taps.

## Wrong guesses

- That the leader needed whole knocks only on links with room. A change of delay looks like a queue for a minute, and a side of two then came back 140 ms later, which a trap noticed.
- That adding the leader to every turn was free. The turns are paid in tries, so the other doors came half as often. A tap now counts as one try, and the leader has no turn of its own.
- That the round trip was lost at doors which had been knocked at during the cut. Sending every known door each knock whole gave 437 ms, against 435.
- That sending less would cure `left_call_gains_a_companion`. See [downloads](downloads-by-site.md#the-test-that-passes-by-being-slow).

## Met on the way

- A straggler asked the way of whoever answered most often, though few hold a closed call's early views. That failed 3 of 7 variants of one trap before taps, and 3 of 8 after. Asking each in turn passes all 8.
- With one more draw from its random source, a link test took jitter with 30% loss for a cap of 120 kbit/s, once in 100 rounds. The draw was not needed, and is gone. The fault is not traced.
- In a rush of 30 newcomers on 1 Mbit/s, the leader handed over while the last was held for the others' probation. It now waits: 1,516 ms where it took 1,691, and of nine other seeds one is 16 ms slower. Leaving out the newcomer's window there gained nothing.

## What is left

Six channels on 280 kbit/s still miss their p99 of 1 s on 2 seeds of 8, with 1.7 and 1.8 s. That is not traced, so the scenario is not yet a test.
A device also knocks at its own address, which now costs a tap.

New knocks that are answered are now three fifths of the bytes. A knock is new after 4 s, and whenever what it lacks changes. An enquiry could lose its padding if a beckon carried a cookie.
Every door that beckons still gets the request, though the leader may have it already: a closing needs them all, and the link cannot tell.

## The form that landed

The wider form changes nearly every run, and costs a round trip where no link is thin. The flood needs far less: it comes from a device that hears nothing, and searches once for each of its calls.

**The rule.** A device with several calls that has heard nothing for 600 ms has 48 kbit/s of whole knocks for all of them. Beyond that it taps, and its sweeps only tap, 50 times a second together.
That lasts for a second after it hears again. A door keeps nothing: it beckons, and then gets an ordinary knock. A call that has no members yet is left out, since a person waits for that search.

Each cell has the p50 of all waits, and the worst run's p99, in ms. Seeds are from 7101: four in the first six rows, and six in the rest.

| Form | Three channels on 200 kbit/s | Six on 280 kbit/s |
| --- | --- | --- |
| Before | 1,910; 5,665 | 3,364; 7,421 |
| 96 kbit/s, after 900 ms of silence | 601; 1,486 | 503; 1,449 |
| That, but it ends with the first datagram that is heard | 691; 3,027 | 959; 2,665 |
| That, with nothing sent in place of a tap | 280; 607 | 454; 1,820 |
| 96 kbit/s, after 600 ms | 260; 1,476 | 515; 1,449 |
| 48 kbit/s, after 900 ms | 286; 2,002 | 495; 1,288 |
| 48 kbit/s, after 600 ms | 256; 1,780 | 496; 1,114 |
| No whole knocks at all, after 600 ms | 291; 1,422 | 526; 1,362 |
| 48 kbit/s after 600 ms, with sweeps a third as fast | 274; 2,014 | 496; 1,425 |
| 32 kbit/s after 400 ms, with sweeps half as fast | 306; 1,521 | 528; 1,301 |
| **48 kbit/s after 600 ms, and repeats count at a door that has replied** | **254; 784** | **495; 1,026** |
| The same after 900 ms | 289; 1,222 | 495; 1,288 |
| The same with 96 kbit/s | 236; 1,476 | 498; 1,716 |

- **The slow runs were not the search's.** No bound moved them, so one was traced. Once a door had beckoned, it got the knock again every 20 ms, and in slices too, since that had been "unanswered" for seconds.
  Now only a knock that is news is free, no tap follows one for 200 ms, and the time until slices runs from the first beckon.
- **Sending nothing needs no new datagram,** and did as well on thin links. But on wide ones the three channels' worst wait went from 221 ms to 429, where taps gave 241. A sweep would also pass doors that it had never asked.
- **The cost** is on those wide links: a median of 174 ms where it was 131, with 48 kbit/s and before the last rule.
- **An only call still floods.** On 200 kbit/s its member is back after 1.4 s. With the bound that was 0.15 to 0.22 s, on four seeds. It is left out because every lone returner would pay the round trip, and a device that is
  out of range cannot tell which kind of link it has. Bounding only its sweeps, and its knocks once it has seen a queue, gained nothing.
