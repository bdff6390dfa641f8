# Six batches of changes, compared together

Area: speed. Status: measured.

Sites, bridges, entry, voice, notes and unsticking were written side by side. Each should have been compared with its parent, but the machine could not carry that: six builds and test suites at once took 15 minutes for what takes 3.
So they were merged, and compared as one. What each gains by itself is known only from its own scenarios, in its own file.

`bench/versus.py --from 31000000000 --seeds 2700 --max-peers 12`, from `3bc08f2a` to `c93fc9c9`. Crowds and the mends after that were not compared.

| | Before | After |
| --- | --- | --- |
| Seeds that fail; by `time`; by `progress` | 60; 54; 5 | 54; 50; 7 |
| Regroups | 1,121 | 1,162 |
| On the air p99, ms: all seeds; those with a radio and a cap | 3,608; 4,320 | 3,701; 5,245 |
| `busy_call`, `leader_lost` | 309, 440 | 273, 384 |
| `shared_radio`, `radio_split`, `long_range` | 1,399, 1,269, 1,997 | 533, 671, 1,027 |
| `restarts` | 357 | 422 |
| Runs of eight that break `time`: `shared_radio`, `long_range`, `two_camps` | 2, 1, 0 | 0, 0, 2 |

Only `shared_radio`'s median and air are better beyond one chance in a hundred, and nothing is worse by that much. `two_camps` was not traced.

## Alarms of safety

| Seed | Alarm | |
| --- | --- | --- |
| 31000002374 | `minority`, in both | True. A person who had founded a call was moved back to one that they had asked for before. Mended in `af90e13f` |
| 31000000099 | `secrecy`, before only | False as worded: the barred reader is the text's own author. The checker names only the first reader, so it could hide another. It is unchanged |
| 500144 | `minority` | False. The checker took the last record that a restart found for the device's own call. Mended in `9715c83a` |
| 600011567 | `minority` | Read as the same kind |

## With real processes

On the air p99 in ms, on 32 idle cores, in turn, with seeds 9201 to 9203.

| | `783b1573` | `b5518c8b` |
| --- | --- | --- |
| `busy_call` | 414, 671, 770 | 285, 332, 280 |
| `leader_lost` | 471, 481, 656 | 433, 464, 431 |

## What the merge cost

Eight simulated tests failed at once, and their mends and the crowds broke three more. `hard/lossy_members` failed too, and that was found an hour late, because CI plays the scenarios only after the tests have passed.
