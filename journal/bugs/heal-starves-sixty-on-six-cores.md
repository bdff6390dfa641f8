# The heal of 33/27 starves sixty talkers on six cores

Area: speed. Status: partly fixed.

Still open. **Found by** the timing of 0.6.0's fixes, where it looked like a regression.

**It is none.** On six cores of a busy virtual machine (Xeon, 2.8 GHz), `muster lab run scenarios/split_33_27.toml` gave these longest gaps, in turn:

| Seed | `dfecfb3c` | 0.6.0 |
| --- | --- | --- |
| 701 | 840 ms | 980 ms |
| 702 | 1,020 ms | 460 ms |

Minutes earlier, 0.6.0 had 400 and 320 ms on seed 1. Three runs of that seed with a profiler or with tracing had 860 to 1,360.

**What fills the time.** Sixty talkers take 2.2 cores. For 1.5 s from the heal they take all six, so each peer gets a tenth of a core. No function has over 3.5% of that time.

1. Each of the 27 takes the views that it has missed in one wake. At a tenth of a core that lasts 150 to 280 ms, and the frames that it sealed first leave at its end.
2. The next wake finds up to 800 datagrams, and lasts 110 to 180 ms. One peer stayed in that state for 1.4 s.
3. The lab's speaker makes up only five frames after a stall.
4. By reading: sound from before its new seat goes to nobody, and the next frames wait 50 ms for the view's key. Each costs a whole wake, and three such wakes are the gap.

**Wrong guess.** We thought that a stall made a speaker take its companions for the other side. A trace of every bundle showed it sending to 21 to 25 of them throughout.

**The simulator shows it too.** With `--computing 4` the longest gaps of two seeds were 180 and 280 ms, with 8 they were 1,000 and 220, and with 12 both broke `time`.

**What might mend it.** A limit on the work of a wake, so that voice goes between the checks of two certificates. The state machine does all that it can in one call, so that is a change of its contract. It was not tried.

**Since then** the heal has become [much cheaper](../the-faster-heal-measured.md), and that entry has the gaps that are left on starved cores.
