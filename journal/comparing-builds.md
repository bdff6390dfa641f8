# Comparing two builds

Area: testing. Status: decided.

## The problem

One more packet changes every later loss in a simulated run, so any change of timing deals new luck to every seed. Changes were judged by
reading two totals, such as 12 failures against 13, and the headline left things out: one joiner waited 37 s in a run whose worst `on_air_ms` was 514.

## Where it lives

| Option | For | Against |
| --- | --- | --- |
| A subcommand that asks each build for a summary | No Python | The released build has no such summary, and it is the one to beat |
| **A script over `lab search --toml` and `lab sim`** | Works on any build, by documented commands | A process for each run, a few ms |

The new build invents the scenarios for both, so a change to what the search draws does not spoil the pairing.

## What counts as beyond chance

One test serves every column. If the builds are alike, the two runs of a seed could as well have changed places, so the script swaps them at random and counts how
often the figure differs as much. That suits counts, a pooled p99 and a maximum alike. It swaps whole runs, because the waits of one run rise and fall together, and
a test on single waits would call one unlucky run a trend. With eight seeds the strongest verdict is 2 in 256, which is why a scenario gets eight.

## What failed

0.3.0 reports only its ten slowest waits. My first draft let the rest stand at the run's median. Against a build that played every run just the same, it
printed "p50 272 → 189 better!". The medians are now each run's own, which both builds report. For the p99 the missing waits count as 0, which can only flatter the old build.

## The whole wait

`on_air_ms` leaves out time without a majority, rightly: no design could use it. But a change that freezes calls more often then looks no worse, or better.
`whole_wait_ms` counts all the time that the waiter's peer ran, and includes waits that never ended. In the first 100 fresh seeds the p99 was 2.9 s, 193 waits
never ended beside 1,450 that did, and the longest whole wait was 68 s.

## A refusal passed for a crash

The first comparison of the whole redesign with `783b1573` said "271 → 23 better!". But 246 of those 271 were seeds with a copied home, a step that the old build cannot read.
Such runs are now left out of the tables and counted, and still raise the new build's alarms. The other 1,754, from seed 640,000,000, of up to 12 peers, at `503a2601`:

| | `783b1573` | `503a2601` | |
| --- | --- | --- | --- |
| Alarms of safety | 0 | 0 | Nor any in the 246 |
| Runs that break `time` | 20 | 20 | The aim was a tenth |
| Runs that break `progress` | 6 | 3 | Within chance |
| On the air, p99, ms | 3,599 | 3,238 | |
| A run's median, ms | 237 | 221 | Beyond chance |
| Air, % | 14.4 | 12.8 | Beyond chance |
| Regroups, in the 933 runs that have an old or empty disk | 249 | 465 | Beyond chance: the price of [owners](owners.md) |
| Regroups in the rest | 114 | 128 | Within chance |

So the work on sites and bridges, whose scenarios have dozens of peers, has not made small calls on full radios fail less often.
