# A peer that is late, or just back, is not lost

Area: transport. Status: decided.

## The problem

Sixty who all talk split 33/27, and heal on six cores. In the next 2 s they sent 45,000 datagrams besides voice, of which 13,400 were a search for bridges, and 15,700 pulses, acks and probes.
No path was cut. Each datagram costs a wake at both ends, so the search made the lateness that it took for cuts. Each member also agreed its pair keys again with every returner.

We traced each datagram with its frames, and with the line that had raised its question or its doubt. One pair's transcript showed more than any total.

## What was found, and the rule for each

| Found | Rule |
| --- | --- |
| A stream's question rode on audio, and did not count as asked. So the listener's next datagram drew a probe, and that a second reply | It counts |
| A listener who has not proven our address says that it has never heard us, so its reply settled nothing | The reply names our question, which is all that a stream asks. It is still no sign of life |
| Where both talk, each reply, challenge and echo was a datagram | They ride on the next bundle. The question says that they may, and only on a quick, wide path with no cut in sight |
| A doubt from the split had failed long ago. Once its peer was seated again, a round asked everybody for 16 members who had just been heard | Whoever is heard after a second, or is present again, gets the time for one answer |
| As a cut begins, some helper has heard the other side one packet later than the searcher, and offers. That bridge was believed for 21 s. Talk went through it all through the split, and still did after the heal | An offer is believed for 700 ms. A relay through which nothing has come by then is left |
| A stream's check allowed nothing for processors. A device back from one long wake missed all talkers, with their audio still unread | The check allows twice the lag. Above 40 ms of lag, that many are late is no reason to ask everybody. After a sudden stall a large call's round waits once, for up to 85 ms |
| A round names 16 of the lost at random, so no helper was ever known to miss all of them | One who misses half of a full round is not asked |
| Datagrams that had come before their link were read before its role and address were known, and each drew a challenge | They are read last. A guest's bare media draws none |
| Any lag forbade guessing a relay, which cost a real cut a round trip through it | Up to 40 ms is excused if nothing comes from the listener. One to whom we are only late complains directly, before it asks anybody else |
| A closed link's X25519 secret was thrown away | A former member's is kept, for the last 256. The incarnation's own key would give it again, so this keeps nothing new. A closed link still opens nothing, a reopened one proves its address again, and its counters start above all that were used |

A ride needs no timer. The question comes again with the asker's next bundles, and is answered at once if the talk has stopped or the answer has waited 100 ms.

## Each rule's own gain

All rules but one, in one build with switches. Thirty all talk, split 13/17, with `--computing 12`. The figures are the 2 s after the heal, less steady talk, on three seeds.
That build already [brought a side back in one view](a-side-returns-in-one-view.md).

| Without | Datagrams besides voice | Rounds and offers | Pulses, probes and acks |
| --- | --- | --- | --- |
| Nothing | 1,720, 1,405, 1,444 | 100, 43, 20 | 504, 425, 438 |
| Rides | 2,737, 2,506, 2,340 | 102, 271, 151 | 1,159, 963, 1,022 |
| A question on audio counts | 2,555, 2,443, 2,440 | 60, 61, 44 | 1,571, 1,375, 1,296 |
| Time for whoever is back | 2,507, 2,703, 2,854 | 424, 458, 369 | 740, 861, 1,028 |
| Offers lapse | 1,882, 2,391, 2,206 | 118, 97, 240 | 641, 736, 610 |
| Allowing for processors | 1,663, 1,916, 1,718 | 28, 106, 131 | 501, 593, 556 |
| Half of a full round | 1,753, 1,426, 1,849 | 57, 16, 151 | 556, 353, 642 |
| All of these, and the next two | 4,755, 6,549, 7,686 | 448, 834, 1,099 | 2,463, 3,225, 3,855 |

Two rules change nothing there, and matter where listeners are silent. Four calls of 50, to each of which seven return, sent 5,971 on one seed.
That was 10,024 if an unproven listener's reply settles nothing, and 6,238 if a guest's media draws a challenge.

Allowing for processors gains no more than chance in that table. With `--computing 25` both of two seeds broke `time` without it, and neither with it. On the first, the heal took 7,024 datagrams without and 2,414 with.
It was not measured alone with real processes. Half of a full round is for the split, whose rounds fell from about 10,000 datagrams to 7,000, together with the lapse of offers.

## Together, with real processes

One run each on six cores of a busy machine, with the trace on. The second has these rules, and not yet the one view.

| The 33/27 heal | Before | After |
| --- | --- | --- |
| Rounds and offers | Over 11,000 | 17 |
| Pulses, probes and acks | 15,700 in an earlier run | 2,718 |
| Pair keys | 1,001 | 140 |
| Longest gap, ms | 1,780 | 220 |

With the one view, and the other work on a heal, six more runs had gaps of 140, 280 and 120 ms, and of 1,640, 1,120 and 1,420 while builds and tests most likely shared their cores.
Their rounds and offers were 451 to 1,504, and 539 to 3,524. So the 17 was a lucky run, and those that remain were not traced.

The 140 pair keys are most likely links that were new, to the two who join meanwhile. On four cores, which cannot carry sixty talkers, rounds and offers stayed under 1,000, and a gap still lasted 3.6 s.

## Real cuts are still bridged

396 simulated runs: 5, 12 and 24 members; a pair's cut, a one-way cut, or a lone bridge; two talkers or all; in steady talk, just after a heal, or as the only way back; on three seeds.

| Runs that break `time`, of 132 | Before | After |
| --- | --- | --- |
| Idle | 6 | 6 |
| Wakes up to 30 ms late | 15 | 7 |
| `--computing 6` | 7 | 7 |

All that still fail have a lone bridge, and 16 of the 20 are returners who come back only through it. These seeds were also used to choose the rules.
On two fresh ones, with all the work on a heal, 19 of 264 broke `time` before and 11 after. Those 11 are all such returners. In calls of five a run's longest wait to be on the air rose from 337 to 409 ms at the median.
That is not traced, and may be the time for one answer. With real processes on four cores, a lone bridge among 24 that appeared 400 ms after a heal kept every promise in three runs of three.

On links of 70 ms with 25 of jitter, a lone bridge still takes over 500 ms on 7 seeds of 24. With these rules switched off it does on 14.
On 240 fresh seeds of the search, three broke `time` before and two after, with no alarm of safety. On 100 seeds of `farthest_hidden_site`, two had a gap of over a second before, and three after.

## Beside it

- **Routine bulletins** bore the first byte of votes, so each woke its receiver. They now wait for the player's beat, as does a reply to one who talks. In one real pair of runs of 150 peers that was 2% fewer sleeps, which is within the noise.
- **A crew's messages** went three times once a single packet had been lost, since the risk was set for 59 listeners. In a call of up to 13 they now go twice, up to 3% of loss. The heal of 100 crews took 5,481 datagrams, against 5,942 in a build a few commits older.
  On 150 fresh seeds of those two builds, one broke `time` before and two after. A run's worst gap was longer on average, by five seeds whose gaps vary as widely on both builds when they are dealt again.
- **Sweeps** were made for every bundle while a timer was near. They are now 15 ms apart: 2,200 in a simulated heal, where there were 15,400. A call with no sites learns that without a look at each link.
- The links take about a tenth of a fleet's CPU. No function of theirs has over 0.4%, so that looks like cache misses after each sleep. Laying a link out by what a bundle touches was not tried.

## What failed, and wrong guesses

- **Putting off every first round after any stall.** With wakes 30 ms late, 28 of 132 cuts broke `time`, against 15. Under load the first round already comes 280 ms into a silence, so there is nothing to spare.
  The first round is cheap. It is the round for everybody that must be rationed. The losing form is `poll_search` with `Processor::just_stalled` in the place of `sudden_stall`, in calls of any size.
- **Seeking no bridge while lagging,** as an earlier trial did, was not built for the same reason.
- **Reading early datagrams last** saved nothing by itself. Members open a returner's link as a guest's, at the proposal.
- **Keeping every closed link's secret** let a flood of knocks cost 8 kB more, and push the returners' out.
- **Keeping the proven address too** would save some echoes. But a replayed datagram could then bring a reopened link to life.

## What is left

Each listener still replies once to each returner's stream: 300 datagrams when seven of 50 return. Checking only a sample would leave a pair's cut to the roll call, which takes 2 s.
The hub's brisk beats are 110 more.
