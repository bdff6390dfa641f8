# A source that runs late counts as holding sound back

Area: voice. Status: decided.

## The problem

A tester (a model) starved the source of `--mic -` until it was 2.4 s behind. A newcomer then heard 1.4 to 1.7 s from before it had started, in 3 of 3 runs.
The pipe's clock was set to the present by any block that no rush followed, so a source that dripped was always on time.

A pipe gives only arrivals. A source that gives less than real time has either dropped sound or is holding it, and the bytes are the same. So every answer has a price.

## Options

Only the last was built, and it was [then replaced](#the-cost-was-far-higher). The others were worked out on paper.

| Option | Why not |
| --- | --- |
| Never set the clock forward | A source that pauses would age by every pause, and a newcomer would miss hours |
| Forgive a share of real time, as drift | 10% forgives 0.4 s of the tester's 2.4 before the newcomer comes. At 0.1%, a script that sleeps 20 ms for each 20 ms ages without end |
| Tell a pause from a stall by the sound before it | A radio's squelch cuts in mid-noise, as a stall does |
| **Remember the last minute's lateness, unless 0.5 s was lost at once** | Chosen at first. It needs no rate, and what any clock can cost is bounded |

`Lag` keeps the most punctual arrival of the last minute, and sound is counted on from that. With it the newcomer's earliest sound was from 0.0 to 0.1 s after its start, in 3 of 3 runs.

## The cost

A newcomer misses as much as the source has lost in the last minute: 60 ms for a clock that is 0.1% slow, and 0.6 s for one that is 1% slow. Those who were there get it under the old key.

## What no design can see

A delay that has stood for a minute, or arose in one stall of 0.5 s or more and was never made up, is the same bytes at the same times as a source that dropped that sound.

The same holds, the other way round, for two losses. Sound that is written at once may be a backlog, and what follows a pause may have been held through it. To give either to a newcomer would break promise 2,
so they stay lost to it, and [`say`](messages-and-live-sound.md) is the way to send a whole message.

But that loss was untold. Of 3 s that were written at once, 8 s after a join, the listener heard 0.93 s, and the source got no event: after a pause the pipe's clock is never ahead.
The intake now counts the audible blocks that it drops, or that are older than the last change of listeners, and a second of them gives a `sound` event. The test is `a_source_is_told_of_sound_that_was_too_old_for_a_listener`.

**Tests.** `a_source_that_falls_behind_and_stays_so_does_not_pass_for_new`, which fails without `Lag`, and for the cost `neither_a_slow_clock_nor_pauses_age_a_source_s_sound_without_end`.

## The cost was far higher

A tester and a second developer (models) each measured it with real processes. The cost above counts only a slow clock, but every pause under 0.5 s was added up too.
It also failed an older test, `a_pipe_s_backlog_stays_out_of_the_next_call_but_a_slow_clock_does_not_mute_it`, which had not been run.

| A newcomer's wait for the first frames, to the second, in one run each | 0.7.0 | With the first fix | Now |
| --- | --- | --- | --- |
| 0.6 s of sound, then 0.3 s of nothing | 0 s | 19 s | 0 s |
| 2 s of sound, then 0.3 s of nothing | 0 s | 7 s | 0 s |
| A script that sleeps 20 ms for each 20 ms, and was 2 to 4% slow | 0 s | 2 s | 0 s |

Those who stayed had no gap but the source's own, so the letter of promise 5 held. But a returner was seated and deaf for as long, in plain use.

**The rule now** is that only a starved source holds sound back. One that keeps time for 160 ms has the processor, and would catch up if it had a backlog. So a loss of under 30 ms in that time is a slow clock, and one gap between two such stretches is a pause.
What is left counts for a minute, up to 3 s. The starved source's newcomer still hears nothing from before its start, in 3 of 3 runs.

- **To bound the lag alone** would leave every newcomer to a squelched source deaf for 3 s.
- **To take any gap of 0.1 s for a pause** would pass a source that drips a block every 300 ms.
- **To forgive only pauses** was built first, and failed the older test, which demands that a source 10% slow is heard at once.

**The price.** A source that really holds back what it loses slowly, or more than 3 s, gives a newcomer that much from before its seat. Those are the same bytes as a slow clock's, and the manual states the limit.
Sounds under about 200 ms with gaps between them still count as starved, and cost a newcomer up to 3 s.

`the_short_pauses_of_a_squelched_source_do_not_add_up` and `no_source_s_losses_cost_a_newcomer_much_over_three_seconds` fail with the first fix, by ages of 12 and 59 s.

**The second developer agrees** that sound which is written at once, or follows a pause in which somebody joined, cannot be given to a newcomer: a backlog is the same bytes, and promise 2 comes first.
