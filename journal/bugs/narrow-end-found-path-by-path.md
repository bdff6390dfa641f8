# A narrow radio was found anew for every path, and once at most for multicast

Area: transport. Status: fixed.

**Found by** a developer (a model), in the simulator and by reading, while looking for a gap of 17 s that `narrow_multicast` in `checks/faults` once had on a loaded machine.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Joins took 14 to 20 s on a jittery radio that drops packets of over 576 bytes | Only media was sliced on the strength of other paths. A message had to stick first, which takes seconds where the air seems short | Messages are sliced too, and have their paths tested |
| By reading: long multicast could go unheard for as long as a queue stood | One listener was tested, once. If that was lost, only a complaint drew another, and nobody complains behind a queue | Listeners are tested until one answers |

**Tests.** `narrow_and_jittery` in `found`, whose joins now take 5 to 12 s. `long_multicast_has_its_camp_tested_until_one_answers_though_nobody_complains` in `link`.

**Cost.** One test a second from a talker whose camp does not answer.

**The gap of 17 s is not traced.** Its record was lost, and the second row is only a guess at its cause. The unmended build passed 23 runs of that story on a loaded machine.
In 30 more the radio was stalled on purpose, and the longest gap was 598 ms.
