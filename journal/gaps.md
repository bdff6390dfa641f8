# Gaps after the new media path

Area: transport. Status: decided.

The fault search failed about 4% of its seeds on promise 5, and two lab tests were red. Each failing seed
was replayed as a table, in steps of 200 ms, of what one pair sealed, sent and played, how late, and by which
route. About 35 small seeds were read that way.

## Causes

| Cause | Evidence | Cure |
| --- | --- | --- |
| Repairs kept a queue full | One Welcome put 200 ms in a 312 kbit/s queue. Listeners reported stalls, and each repair held up to eight frames that were only queued. The lag stayed for a second, though the speech needed 130 kbit/s (seed 1002138) | A report says that bundles have become late, and then draws no repair |
| A small call cannot see its cap | Single frames to three listeners are too short a burst for a train of marks (1003068) | If the lag grows for two listeners, bundles are full for 3 s |
| A full queue hides its rate | A new talker to 29 took 500 to 700 ms to find a cap of 800 kbit/s | Try the other talkers' cap, or 1 Mbit/s; the controller corrects it |
| A short queue drops the same listeners every time | With 50 ms of queue, gaps of 1 to 3.3 s, and repairs of 900 bytes took what room there was | Rotate the order, and repair nothing while a quarter of the listeners stall |
| A split passed for a full channel | After a heal every stream looked choked, and talkers were held on a network with no cap (1003915) | One prompt gap counts as 25 frames at most |
| Bundles jumped from one frame to four | 80 ms of silence while 60 moved to another call | Grow by two at most, and never shrink in a call that is being left |

## Figures

Seeds 1000000 to 1001499 with up to 12 peers, which is 1,105 seeds. Other fixes landed between the runs, so
the gain is not all from these. The largest of them stopped a forged camp label from being believed.

| | Failed | On `time` |
| --- | --- | --- |
| At `25ca701` | 84 | 68 |
| With the first two cures, and the camp label | 53 | 37 |
| With all | 36 | 24 |

The longest gap when a cap of 800 kbit/s appears in a call of 30, over four to six seeds: with a queue of
50 ms, 960 to 3,320 ms before the fourth cure and 300 to 400 ms after; with 200 ms, up to 560 ms and up to 260 ms.
On later code, with other dice, the worst of four seeds were 560 and 400 ms.

## Wrong guesses

- **Lateness is a queue.** A longer route and jitter are late too. The first version broke the test of a longer
  route, and `lossy_members`. Only a lag that grows, and seldom falls, counts now.
- **A stall at many listeners is a short queue.** A step in the route looks the same. It takes holes as well,
  or another talker with a cap.
- **The short queue needs its cap found sooner.** Four changes to the guess left gaps of 440 to 920 ms. Stopping
  the repairs ended them. With that known, some of the guessing may be needless; that was not tried.
- **Later gaps of 70 to 110 ms in the merge of sixty were waits for a key.** A cure for that changed nothing. The
  guess itself was at fault: what newcomers lacked from before their seats passed for holes, so a speaker tried
  a cap and dropped a bundle. Such frames no longer count.

## Left

- `hard/lossy_members` played 96.6% before, and 95.1% after, against a bound of 96, with a gap of 600 ms that
  breaks `time`. Both are single runs. Giving a speaker with a bad link its repairs back did not help. It was not
  run again after the false holes were cured, and nor were the figures above.
- `radio/no_multicast` broke a promise before and after. It played between 84 and 98%, with no trend.
- In the search: pairs that change address together; a talker who is seated in a successor and has not pressed
  yet, while its listener has left the old call; relays on thin uplinks; multicast that fails at the start of a
  talk. The failures of progress ("waited for peer A to hear peer B") were not looked at.
