# A one-way cut among seven who talk costs over 500 ms (open)

Area: transport. Status: open.

**Found by** [the check from outside](../promise-check.md#what-broke-at-2921384c): 543 ms on links of 40 ms, and 501 ms on links of 18 ms, 2 s after a member had been stalled.

**How it shows.** The simulator does the same. These are the longest waits for a frame, in ms, as the median and worst of 40 seeds. All seven talk by multicast, with 1.5% loss.

| Before the cut | Links of 18 ms | Links of 40 ms |
| --- | --- | --- |
| Nothing | 335, 414 | 480, 540 |
| A split, with two restarts | 338, 496 | 480, 580 |
| One member stalled for 1 s, until 2 s before | 358, 588 | 528, 700 |

**Cause.** No step fails, but the steps add up. In the seed that was traced, on links of 40 ms:

| ms after the cut | What happens |
| --- | --- |
| 175 | The listener takes the silence for a broken path. It lets its first complaint go by, since one lost multicast would explain that |
| 345 | It challenges the talker through the others |
| 425 | The challenge arrives |
| 485 | The talker's next bundle leaves through relays, which takes 80 ms more |

The wait before the challenge is set so that a stall of unicast is mended in time, and a stall of multicast shows later.
Why another member's stall adds to that was not traced.

The lab's checker counts frames that miss their deadline, and not the wait between two, so it sees less of such a gap.

**Tests.** `a_one_way_cut_among_seven_who_talk_on_links_of_40_ms_is_bridged_in_time` and `so_is_one_on_links_of_18_ms_soon_after_a_member_has_stalled` in `traps`. Both are marked.

**Wrong guess.** That a listener who has just stalled misses up to 2 s. That test was run by hand, where a paused peer is still made to talk.

**Next idea.** Take the time for which a multicast has already been missed off `RESCUE_WITHIN`, or have the talker send what it holds as soon as it has a relay.
Neither was tried. An earlier search costs air at every burst of loss, so it must be judged on the radios.
