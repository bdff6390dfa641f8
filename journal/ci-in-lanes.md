# CI in lanes

Area: testing. Status: decided.

## The problem

CI took 32 minutes on 32 cores, which were mostly idle: each check in real time had the machine to itself, one after another.

## Options

| Option | |
| --- | --- |
| Everything at once, on all cores | Not tried. A simulation takes every core that it sees, and a check in real time would then measure the scheduler |
| Five lanes in one turn: 14 cores for the tests, 6 for the real scenarios, 4 each for the rest | About 455 s, by its slowest lane. But `split_33_27` broke promise 5, with a gap of 560 ms |
| **Four lanes, and then the real scenarios in two of 16 cores** | Chosen. It adds a turn of about 100 s |

Was that gap the program's? The longest gap of `split_33_27` with real processes, in three alternated runs on a quiet machine:

| Cores | `783b1573`, ms | `9a82b3b6`, ms |
| --- | --- | --- |
| 6 | 420, 440, 260 | 460, 380, 380 |
| 16 | 240, 220, 280 | 220, 220, 260 |

So six cores are too few for either. **The wrong guess** was to size the lane by the scenario's mean load, which is two cores. The heal needs several times that for a second.

## What is left

The builds take 140 s, and the first turn 411 s or more, which is the networks and hosts waiting in real time on four cores. So the whole misses ten minutes.
Playing more of those stories at once is the next step. CI has not been run ten times in a row.

One run on two cores was begun at `23a1668a`. With most libraries built already, the builds and lints took 26 minutes, and the 292 tests of commands then passed in 442 s.
It was stopped once the simulated `left_call_gains_a_companion` had failed, so the other lanes have not run there.
