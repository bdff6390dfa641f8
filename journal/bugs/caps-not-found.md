# A thin link was full, and its sender did not know

Area: transport. Status: partly fixed.

**Found by** the fault search on radios and caps, and the review of its failures.

| Scenario in `found` | Cause, as traced | Fix | Seeds that broke `time` |
| --- | --- | --- | --- |
| `cap_not_found`, `cap_not_found_channel` | After a restart, control filled 180 kbit/s for seconds in bursts of one datagram. A train needed 3,000 bytes, and marks stopped once a queue stood | At the first sign of a queue, twelve bursts of control of 700 bytes get a pair of marks | 11 of 24, then 0 of 48 |
| `deep_queue_12`, `deep_queue_40` | The cap was found in the second or third burst. The backlog was then counted as 230 ms at most, so the talker went on at the cap's rate behind a queue that never drained | Six more places in a burst are watched. For 2 s after a cap is found, any wait recounts the backlog | Of twelve members: 7 of 12, then 0 of 24. Of forty, all still do |
| `backhaul_voice` | Two milliseconds of jitter shuffle a burst, and the backhaul behind them spreads it over 80. A mark that overtook its head passed for rough weather, or for a cap that had lifted | Weather must unsettle the replies too. Shuffled marks may only lower a cap | 2 of 12, then 0 of 120. The talker is outside the camp on about one seed in nine |

**Cost.** Up to 24 marks, and their replies, when a device meets its first queue for a minute, and more if they go unanswered.
A cap beyond a shuffling queue is not seen to lift for 40 trains.

**Failed tries.** Taking the queue to be 150 ms deeper than the longest wait: behind one of 200 ms frames were dropped for too long, and
`relay_starves_own_voice` failed 18 seeds of 24, against 6. Pairs around media too: that scenario and a heal were both worse. Pairs of marks before any
queue, or around 350 bytes: no better.

**Left,** with marked tests.

- `too_many_talkers`, with gaps of 700 to 920 ms, and `first_word`, with up to 560 on about one seed in ten, though on none of its own nine. Thirty are held only after 0.4 s, and their word that they have stopped
  takes 200 ms of the air. Two rules in the checker excused the first half second of these and of `deep_queue_40`. A review had them undone: the usual 500 ms
  came on top, and `first_word` shows that a design can comply.
- `deep_queue_40`, with gaps of 0.8 to 1.8 s. The backlog is counted in full only once a wait has passed 275 ms. By then the talker may have gone on, at the cap's rate, behind the queue.
- `cap_not_found`, on 3 seeds of 24. Its voice takes up to 85% of the uplink, and the three had three causes: a proposal and its signals on top of that, a listener who was
  a view behind while it served downloads, and a talker who sent over twice its cap for a second.
- `backhaul_control` and `backhaul_control_two_camps`, which have [their own file](voice-behind-bulk-on-a-backhaul.md).

A second trace of `deep_queue_40` and `too_many_talkers` found no rule that would reach 500 ms. In `deep_queue_40` the first tenth of a second puts 570 ms into the queue, before any word of the cap
can return. In `too_many_talkers` the holds come after 0.4 to 0.5 s, and would have to come by 0.2 s, which is too soon to tell a full radio from a stall.

**A further failed try.** A sweep's knocks can take twice a known cap. Making it rest until they had drained changed nothing that could be measured: 33 failures against 36,
in 68 replays of the search's failing scenarios with a cap.
