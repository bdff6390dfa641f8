# Counting a heal

Area: speed. Status: decided.

Two rounds of tuning the heal gained nothing that showed. No part of it is much over a quarter of its work, and times on a shared machine drift by as much. So each step needs a measure that does not drift.

`--census` now counts, by tenth of a second, what all peers do: datagrams by kind, signatures checked by purpose, key agreements, MLS operations, surveys, syncs, wakes and CPU. The report's `heal_work` is the 2 s after a heal, less the 2 s before the first split, as a mean of the heals.
It works in the simulator and with real processes. Only the second shows what late peers do, and only the first repeats exactly.

| Option | Why not |
| --- | --- |
| Whole runs, as `bench/census.py` sums them | Steady voice is over nine tenths of a run, and hides the heal |
| Instructions, from the processor's counters | Virtual machines have none |
| Counts by the caller's scope, as a study's patch had them | It takes a line in every handler. A profile answers the same question |

## What to distrust

- Steady talk differs from second to second, so a kind that belongs to it can come out a little below zero.
- A real relay cannot see into what it passes on. That counts as `Media` or `Control`, and as something besides voice.
- Counting slows real peers. Take times from runs without it.
- The simulator's CPU is counts times [prices](charging-for-computing.md). It does not notice code that has become quicker.
