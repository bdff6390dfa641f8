# Checks that failed by chance

Area: testing. Status: measured.

A run of CI failed in a browser test that had passed many times. Three other checks had each failed once. The tester, a model, made each fail on purpose before changing anything.
Two were faults of the product. The machine was a shared one of 32 cores, at a load of 30 to 170.

| Check | Cause | Whose | Failures before | After |
| --- | --- | --- | --- | --- |
| A tablet reads a card with its camera | The reader could not read some cards | The product's | 10 of 600 cards | 0 of 600 |
| `lone_talker_on_thin_uplink` | A cap was found and lifted by turns | The product's | 6 of 60 | 0 of 72 |
| `carriers` | It demanded that the leader stay | The check's | 3 of 12, with the leader held | 0 of 16, four with a new view |
| Any tap in a browser test | The page moved between the look and the tap | The rig's | 1 in one starved run of the suite | Seen once more, and survived |
| Tones | The recorder lost sound while the page was busy | The rig's | 5 of 6, with the page held | 0 of 18 |

## The camera

Each run makes a new card, and the test shows one still picture. So a card that cannot be read in that picture fails for good, in one run of 60. A hand would have moved, but a file cannot.
By reading, `rqrr` takes any blob of the right size near the fourth corner for the alignment mark, and the blobs depend on the card.

Pictures that were not read, of 600 real cards or the first of them:

| Picture | Tried | `rqrr` 0.10 and 0.11 | `rxing`, port of the Java reader | **`rxing`, port of the C++ reader** |
| --- | --- | --- | --- | --- |
| The card's own PNG | 600 | 0 | 1 | 0 |
| The ten from the browser that had failed | 10 | 10 | 0 | 0 |
| 620 points wide, turned by 3°, drawn another way | 300 | 291 | 0 | 0 |
| 480 points, at any angle | 200 | 15 | 4 | 0 |
| The same, tilted and with noise | 200 | 29 | 114 | 0 |
| 260 points, a little tilted and with noise | 200 | 99 | 52 | 0 |
| Milliseconds for each | | 21 to 63 | 3 to 8 | 5 to 9 |

The cost is eleven more packages in the lock file, and `regex` in the build. Giving `rqrr` several turned copies was not built: it is slower still, and only makes the failure rarer.
A fixed card in the test would have hidden the fault. No real camera was tried.

## The token bucket

A trace of the talker's cap showed the same in all four failures that were traced. Waits showed 360 to 378 kbit/s, marks on the rested bucket lifted it half a second later, and so on for ten seconds.
Each turn lost about seven frames. The bucket's proof, three standard errors, never came. [The mend](two-caps-found-late.md) needs no statistics: a cap that waits show again within 2 s of being lifted is a bucket's.
With it, and six runs at once on two cores, every run had 100% of the frames or, by rounding, more. One build with a switch had 4 failures of 36 without it, and the release build 2 of 24.

## The carrier

The hub's bulletin comes every 500 ms, and is overdue after 60. So an outage of 180 ms can cost the leader its place, as the manual says. **A wrong guess:** holding the second carrier for 280 ms gave no failure in 12, since then nobody has a majority.
It takes a leader that fails over later than the rest.

## Taps

The page refuses a tap on a button that has just moved. Playwright waits until a button is ready, and taps some milliseconds later. If a receipt is drawn in between, the tap is refused and the test waits for ever.
Every tap of every test had that window. The rig now taps again, but only if the page refused a button that it marks as moved, and it prints that.

*End shift asks again* had timed out once, with no record of where. **It was not reproduced,** in 40 runs on a loaded machine and 19 on two starved cores. A refused tap would look like it.

## Tones

The recorder was a script's node on the page's main thread, which drops a block whenever that is busy for 85 ms. A note lasts 80. It is now a track's reader with a queue.
That alone left 8 failures of 18 on three saturated cores, since the audio thread itself then cuts notes. What the peer hands the page has no holes, because the page asks for each block. So a tone that sounds once is read there.
A third race was a press before the page had the sound.

## Still open

- *A speaker who does not fit is told Busy* once lacked its last tone, at a load of 165, and then passed 12 of 12 on cores of its own. By reading, `Watch::tone` gives the go-ahead only if somebody can hear at the very look at which the hold ends. It should stay owed until then.
- With a quarter of the cores that CI gives it, *one laptop carries twelve* did not hear its sentence once.
- With eight browsers on two shared cores, *a cancel takes the urgent mark away* once left the microphone open. It took 131 s, and the press had probably lapsed between the look and the tap. That was not traced.
- [The wait of 11 s](bugs/adopter-waited-for-its-seat.md) did not show in 960 simulated calls of three with the restart, the cut, the leave and the pause, nor in 40 real ones.
