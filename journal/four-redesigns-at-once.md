# Merging four redesigns at once

Area: testing. Status: decided.

[Voting ahead](voting-ahead.md), [the new bridges](a-talk-moves-onto-a-relay.md), [one lookout](one-lookout.md) and [straits](straits.md) were built side by side from `9a6fb81d`.
Each failed a few simulated tests by itself, and each change of timing fails others.

| Option | Verdict |
| --- | --- |
| Make each pass alone, compare it with its parent, and merge them in turn | Begun, and given up. A suite takes 90 minutes of a core, and every merge undid the next one's result |
| **Merge all, and mend the whole** | Chosen. So no redesign was compared with its parent on fresh seeds |

| Commit | Tests that failed | What had landed since the row above |
| --- | --- | --- |
| `e840a455` | 12 | Three redesigns |
| `e56a877a` | 20 | Straits |
| `9500a5a3` | 13, of which 7 were new | Broad mends |
| `6c922e89` | 13 | Mends of a crash and of two scenarios |
| `42c497b7` | 9 | Mends that act only in the state that they mend |
| `2478f028` | 4, of which 1 was new | The same |
| `374e93fc` | 1 | The same |

Narrow mends converge, and broad ones do not. But each adds a condition, so `link` and `membership` grew, and some tests pass by their timing alone:
`left_call_gains_a_companion` fails on 5 other seeds of 10, and a broad change fails `six_regroups_at_once` one time in four.

## What the whole gained

On 1,973 seeds of up to 12 peers from 43000000000, `9a6fb81d` broke `time` 38 times and `progress` 6. `e56a877a` broke them 30 and 5 times, and crashed once, which is mended.
That is within chance, and the redesigns were made with the first build's failures on those seeds in hand. `dishes` got worse: it breaks promise 5 on 2 seeds of 8, where it held on eight others.

On 2,020 fresh seeds from 44000000000, `9a6fb81d` broke them 39 and 5 times, and `a12075dc` 32 and 2 times. That is within chance too. Regroups were not compared.
With the next 4,400 seeds, `a12075dc` failed 106 of 6,420, or 1.7%, with no crash and no alarm of safety.

The merged source also showed [a fault of secrecy](bugs/ended-branch-kept-its-key.md) and [one of the minority](bugs/opened-after-being-led-away.md), which were mended. Only one of them failed a test, so a search must follow every merge.
