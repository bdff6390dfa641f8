# Four ways in which a large camp kept its own radio full

Area: transport. Status: partly fixed.

**Found by** playing the shared scenarios on new seeds. `radio_storm` broke promise 5 on 3 seeds of 8. On seed 7002, `shared_radio` filled its air for the last 25 s, with gaps of 11 s.
A scratch build named the frames in each datagram.

| Cause | Fix | Test, and how often 0.5.0 fails it |
| --- | --- | --- |
| One needless lease has a bridge repeat all multicast, which doubles the air. This began the collapse | Nothing is repeated behind a queue of 60 ms | `lease_in_a_throng`, 3 of 4 |
| A newcomer measured its round trips behind the queue, so two complaints made it give multicast up. Nobody is asked behind a queue, so it never came back, and its 45 streams kept the queue | At a site of over 33, a talker who hears others' multicast gives its own up for no complaint, and takes it up again behind a queue | `multicast_returns_behind_a_queue`, 4 of 4 |
| A beacon that was lost by chance made a listener pass for deaf for 7 s. Fifty who then began to talk each sent it a stream | Others' word of who is deaf lapses when a fifth talker begins | `chorus_after_a_silence`, 1 of 4 |
| All 59 listeners reported the same hole. Each of 20 talkers sent a long repair to each, and tested each path's width: three times what the radio carries | In a large call, beside over eight talkers, a multicast saves up no repairs, and beside over eleven others it tests two paths a second | Seeds 4 and 7 of `a_camp_of_sixty_keeps_time_as_twenty_talkers_draw_keys` |

The last has no directed test. Seeds 0 to 7 of that camp now have gaps of 138 to 472 ms, but other changes had dealt them new dice.

**Cost.** Those who are parted lose words while their radio has a queue.

**Still open.** `shared_radio` can stay full once it is pushed over. If each packet costs 700 µs for three seconds, 3 seeds of 3 have not recovered eight seconds later.
Every entrant who waits adds a stream, the dropped talk on by unicast, and views take seconds. `busy_camp_stays_full` in `found` is marked.

Up to 16 talkers repeat each bundle however full the radio, which `repeats_fill_a_radio` shows. With only four doing so behind a queue, its gaps fell from 2.8 s to 40 ms.
That was taken out when `narrow_ten` and `narrow_after_a_queue` failed. The bound on repairs, which then held in small calls too, may have been the cause instead. There was no time to tell.

`multicast_returns_behind_a_queue` judges only the recovery. On two seeds of eight, somebody in reach was also dropped, which was not traced.

`camp_and_rest` now bears a mark. With these fixes' dice, its seed 5 has a gap of 640 ms: a search for one late receipt meets a handover of the lead, on the slow radio.

On 1,837 fresh seeds of up to 12 peers, from 520000000, `time` broke 11 times at 0.5.0 and 10 times now, and `progress` once and twice. So the rate has not changed.

## What failed

These were tried on the 17 seeds of the search that had a full radio or backhaul, with four sets of dice each.

| Try | Of 68 runs, break `time` | Break `progress` |
| --- | --- | --- |
| 0.5.0 | 41 | 6 |
| All control is silent for as long as a queue of over 100 ms, and knocks wait their turn | 42 | 1 |
| A smaller window behind a queue, which counts bytes, knocks and posts, and fades slowly | 45 | 23 |
| Both, with paced sweeps | 39 | 15 |
| A window of one datagram | 40 | 38 |

The first did not end the collapse above. With a threshold of 60 ms it doubled the failures of `left_call_gains_a_companion`. Multicast for two listeners gained nothing either.

On HaLow no one kind of datagram fills the air. Knocks and their answers take up to half, and the rest is pulses, asks, acks and downloads. After a second most devices misjudge the queue, since their quickest round trip has met it too.
