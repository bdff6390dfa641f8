# A late device sends less, and its newest frames first

Area: speed. Status: decided.

This follows [what the voice layer sends at a heal](what-voice-sends-at-a-heal.md), which was counted with prompt wakes. Here the processor is short.

## The longest gaps, traced

The records of real 33/27 heals on six cores, and of the fleet's proxy on four, were read for the speakers and listeners of the longest gaps.

| Gap | Cause | Now |
| --- | --- | --- |
| **One speaker is lost to all, for 0.5 to 1.5 s.** It was a returner, or the leader | It woke every 250 to 360 ms, and its sound card had kept only the last four frames. A bundle left when enough frames were counted, so the newest, which alone could be in time, waited for the next wake | All frames of a late wake leave in it, as one bundle, which says that the next may be as late |
| **A returner has its seat and no key,** since its Welcome is slower than the certificate | It asked each of 59 speakers for the same key, and got up to four from each. One run had 4,282 questions and 6,074 answers, each of three X25519 | If it knows the view, it asks one speaker and opens everybody's frames with the answer |
| That returner's own talk | It drew a key, and all asked for that | Its own side gets the key on its bundles, wrapped under their old one. Those who stayed still ask |
| Two returners in the proxy, 400 to 600 ms | One was seated a view or two after the other, who may not speak to it meanwhile | Nothing in media can mend that. A side must return in one view |
| One pair, 400 to 700 ms, two seconds after the heal | "Lost on the way", among thousands of relayed datagrams | Not traced further. It did not show in six runs once late peers were no longer searched for |

A handed key of a view proves nothing about who spoke, and never did: the link or a signature does. So a wrong one only fails to open. It is never talked under, and only a member's is taken for all.
A listener that does not know the view still asks each speaker, since it cannot tell whose seat a frame names.

## Each change's gain

Twenty-two all talk for 8 s, simulated, with 1% loss and `--late-wakes`. Each cell is two seeds.

| Wakes late by up to | | Before | Reports rationed, fewer trains | And one bundle a wake |
| --- | --- | --- | --- | --- |
| 60 ms | Reports | 445, 477 | 466, 472 | 451, 467 |
| | Gap, p99, ms | 80, 160 | 80, 80 | 120, 120 |
| 120 ms | Reports | 4,341, 4,769 | 1,456, 1,500 | 1,342, 1,378 |
| | All datagrams | 48,450, 49,024 | 44,370, 45,092 | 41,930, 41,989 |
| | Played, % | 82.5, 82.6 | 82.1, 82.6 | 85.0, 85.4 |
| | Longest gap, ms | 220, 240 | 200, 240 | **260, 280** |
| 200 ms | Reports | 4,926, 4,964 | 709, 769 | 645, 713 |
| | All datagrams | 37,391, 37,520 | 32,009, 32,312 | 30,539, 31,031 |
| | Played, % | 45.3, 45.4 | 45.1, 46.4 | 53.6, 53.8 |
| | Longest gap, ms | 600, 660 | 640, 680 | 480, 480 |

- **Reports are rationed by the lag.** Beyond 40 ms each costs one more for every 20. A lagging speaker also sends no repair for a new relay, unless that listener has stalled.
- **Trains of timing probes stop for 2 s** once they have shown room for the burst and for one and a half times the rate, if nothing suggests a queue. The start of a talk, and any word of a wait, ends that.
  A steady talker to 29 sends and draws 178 datagrams besides voice in 10 s, against 732. Four calls of 50 send 3,600 probes in a run, against 6,543. Crews gain 3%, since their bursts are too short for trains.

Real heals on six cores, with the first two changes and the shared key, on a machine whose other cores were overloaded:

| Seeds 1 to 4, in turn | Longest gap, ms | Keys handed |
| --- | --- | --- |
| Before | 220, 220, 620, 780 | 118, 71, 104, 15 |
| After | **1,020, 1,220,** 100, 120 | 266, 767, 2, 9 |

That shows the machine and not the change: the two worst runs played under 98% of their frames. The first of them was the lost speaker above, which is how it was traced.

## What failed

- **Holding trains back while six probes are under way,** at the start of a talk. It took the heal's probes from 352 to 273 in a hundred crews, and from 442 to 456 in calls of 50. So **a heal's timing probes are not reduced:** a returner who begins to talk still spends about 17, to find a thin uplink within its first words. [The patch](trains-under-way.patch) has that form.
- **No trains among control either,** once room is shown. `first_word` then broke `time` on 3 seeds of 16, against none. That may have been chance: on 48 more, the parent and the landed form both break it on the same 6. It was left out because it gained nothing that I measured.
- **A second bundle in a late wake,** for a frame that follows the one taken for the newest. Jitter reordered the two, which doubled the reports at 60 ms and added 5% of datagrams.

## The processor's time

By `perf` on the proxy, media's own functions have 3.8% of all samples, and none over 0.2%. Nothing was tuned. The frames of a talk that has ended are now forgotten at one wake, where each had its own.

## Against the parent

On 240 fresh seeds of the search, 8 runs failed before and 6 after, and none raised an alarm of safety. On 200 capped seeds an earlier form failed 7, against 5. Both are within chance.
