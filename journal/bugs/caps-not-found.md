# A thin link was full, and its sender did not know

**Found by** the fault search on radios and caps, and the review of its failures.

| Scenario in `found` | Cause, as traced | Fix | Seeds that broke `time` |
| --- | --- | --- | --- |
| `cap_not_found`, `cap_not_found_channel` | After a restart, control filled 180 kbit/s for seconds in bursts of one datagram. A train needed 3,000 bytes, and marks stopped once a queue stood | At the first sign of a queue, twelve bursts of control of 700 bytes get a pair of marks | 11 of 24, then 0 of 48 |
| `deep_queue_12`, `deep_queue_40` | The cap was found in the second or third burst. The backlog was then counted as 230 ms at most, so the talker went on at the cap's rate behind a queue that never drained | Six more places in a burst are watched. For 2 s after a cap is found, any wait recounts the backlog | Of twelve members: 7 of 12, then 0 of 24. Of forty: 12 of 12, then 3 of 8 under the rule below |
| `backhaul_voice` | Two milliseconds of jitter shuffle a burst, and the backhaul behind them spreads it over 80. A mark that overtook its head passed for rough weather, or for a cap that had lifted | Weather must unsettle the replies too. Shuffled marks may only lower a cap | 2 of 12, then 0 of 120. The talker is outside the camp on about one seed in nine |

**What no design could do.** `deep_queue_40`, `first_word` and `too_many_talkers` begin with more than the link carries, before any word can come.
The checker now has [two exact rules](../../crates/lab/src/check/exceptions.md) for that. They take about 0.5 s from those scenarios, and the usual 500 ms
apply to what follows. `too_many_talkers` and `first_word` pass by the rule alone: their gaps are still up to 920 and 560 ms. The search draws neither case.

**Cost.** Up to 24 marks, and their replies, when a device meets its first queue for a minute, and more if they go unanswered.
A cap beyond a shuffling queue is not seen to lift for 40 trains.

**Failed tries.** Taking the queue to be 150 ms deeper than the longest wait: behind one of 200 ms frames were dropped for too long, and
`relay_starves_own_voice` failed 18 seeds of 24, against 6. Pairs around media too: that scenario and a heal were both worse. Pairs of marks before any
queue, or around 350 bytes: no better.

**Left,** with marked tests.

- `deep_queue_40`. The backlog is counted in full only once a wait has passed 275 ms. By then the talker may have gone on, at the cap's rate, behind the queue.
- `backhaul_control` and `backhaul_control_two_camps`. The shards of one view cross at once, 2.9 Mbit/s for a tenth of a second, since they never wait for the
  backhaul's pace, and nothing is paced to a member in no camp. Making both wait, at 300 kbit/s, took the two from 22 failures in 60 to 12. But of 190 seeds of the search with a backhaul
  8 then failed, against 7, so it was not kept. Five copies of a voice take over half of that backhaul, and a pace that counts them was not tried.
