# Side calls, and the fresh press

Area: secrecy. Status: replaced by [a refusal](bugs/minority-admits.md).

Side calls have since been deleted, because [they let a minority take people in](bugs/minority-admits.md).

## The problem

A minority changes nothing in its call, so whoever restarted, was dropped or came to relieve a team was mute
until the heal. In `teams_adrift` that was 14% of all frames between people in reach, and 105 s at p99
([how it is measured](channels-in-the-lab.md)). Every promise held meanwhile.

## What was chosen

Only the choices in bold were built.

| Question | Options | Why |
| --- | --- | --- |
| Whose call is a side call? | The opener moves there, and it later merges. **Everybody keeps their own call, and holds the side call beside it** | Nothing has to merge: each peer goes back as it always did, and then drops the side call. It needs no record after a restart |
| How is it found? | It answers at its ancestors' gates. A field in every answer. **A gate and a greeting of its own** | Relatives take knocks at a shared gate by turns, which would halve the knocks that find a heal. An answer with a pass has no room left |
| How does it end? | Everybody leaves by vote. **Each just forgets it** | 27 leaves would take the air in the second after a heal. Those who stay keep their key, and drop the others or open another |
| Two meet | A merge by vote. **Each person enters the one with the lower id** | A vote protects microphones, and here the press does that |
| A bar that the opener lacks | Ask the people. **All say yes unasked, and the bar is not kept** | Nobody may have to type. Keeping it would let one former member plant lasting bars |

One rule covers side calls, offers, unverified calls and forks: a call's `Consent` is given, or awaited since
the person was told, and only a press that began later gives it. A bar is not a matter of consent.

## Figures

`teams_adrift`, seed 1. Times are in ms. The bounds are 1,000, 3,000, 5,000 and 3%.

| | `mute_ms` p50 | p99 | max | `mute_percent` | `on_air_ms` p99 |
| --- | --- | --- | --- | --- | --- |
| Before, simulator | 180 | 105,300 | 105,300 | 14.22 | 490 |
| Side calls, with heartbeats between all and a knock every 20 ms | 160 | 1,500 | 2,000 | 0.57 | 818 |
| With the hub, and knocks that back off | 160 | 2,440 | 3,000 | 0.71 | 1,931 |
| The same, 84 real processes on a loaded machine | 180 | 2,480 | 3,040 | 0.82 | 2,333 |
| Simulator, after the fourth fix below | 180 | 2,200 | 3,000 | 0.72 | 2,262 |

In the slowest case that was traced, a member took 1.5 s to see that its quorum had gone, the side call took 0.4 s,
and the rest was the wait for the next press. With one restart on the small side of 33 and 27
(`split_and_restart`) the worst was 3,000 while the peer waited as if after a blackout, and is now 1,100.

## What went wrong

- **A listener's seat froze a call of one.** A cut-off member entered the call on offer to listen, walked away, and
  left a call of two with no majority. On a channel a lone member now comes to a side call instead.
- **A loop with no time in it.** A stranded trial opened a side call, which the peer refused, and opened the next at
  once. Only the person's own call looks for company now, and never twice within a turn.
- **A press opened a side call that was off the screen,** having lost its company for a moment. The new check on
  presses found it in the search's first 160 seeds.
- **Two that opened at once took 1.5 s longer.** The better was dropped between its seat and its key, as if frozen.
- **A wrong guess:** that a waiting card holder need no longer try a call in which nobody is on the air. That call may
  lack only its signature. It now says so at the gate.
- Somebody who had hung up and asked again with a ticket opened a side call. They are a newcomer, and do not.

## What the search said of secrecy

Six seeds had somebody talk under a view that seats a barred device. One was a leak, and five were the checker's.

- **The leak.** After a merge a peer speaks in the old call too, for those who have yet to move. If the new call bars
  one of them, it sent that device nothing, but still sealed under a key that the device holds. So a person who was
  shown the bar could be overheard off the air for up to 15 s. The old call is now silent while a barred device has a
  seat there, like any other. The price is that a straggler misses those who have moved until it has moved too.
  Keeping the old key for listeners from before the bar would have passed the checker, and kept the leak.
- **The checker** looked for a majority in the call of the last press, though a closing had replaced that call since.
  It also counted speech from after the move, or from before a hang-up. Whoever hangs up and asks for the channel
  again has acted, and is a newcomer.

## Time and progress inside one

At first only `mute_ms` showed a slow side call, and nothing failed if none opened. The checker's model of the world
could have been run again for each, but it takes who wants a seat from the scenario's steps, and no step names a side
call. So a small check of its own takes that from each peer's keys. It found nothing in the search's seeds 0 to 2,999
with up to 10 peers. It did show that side calls' views had been adding samples of 0 ms to `rekey_ms`.

Playing `teams_adrift` on more seeds than the first found two faults beside them.

| Seen | Cause | Now |
| --- | --- | --- |
| Gaps of 540 ms on seeds 1 and 2. The guess had been a false cap | A dropped member found a closing's successor at the channel's gate, where a knock names nobody and is shown no trail. It listened there, and was unheard until its next press | It asks for the trail at once. The longest gaps are 220 and 20 ms |
| 6.2 s mute on seed 4 | A member woke, answered with the quorum that it had before it slept, and so looked after the other's request. The answer had taken seconds, so it was trusted for 4.8 s | Its own word that it has no quorum ends that. 3.0 s |

Two wrong tries at the second: having a peer that has just woken deny its quorum, which it went on believing in for
1.7 s; and timing only first answers, which made `restarts` 400 ms slower.

| `teams_adrift`, 84 real processes, on an overloaded machine | `mute_ms` p50 | p99 | max | `mute_percent` | `gap_ms` max |
| --- | --- | --- | --- | --- | --- |
| Seed 1 | 180 | 2,040 | 3,020 | 0.81 | 240 |
| Seed 2 | 180 | 1,780 | 3,200 | 0.79 | 80 |
| Seed 3 | 180 | 2,080 | 2,440 | 0.80 | 80 |

## Not done

Side calls are not in the log's member lists. A guest is left out of one whose opener never knew them.
