# The baseline

Area: speed. Status: measured.

Commit `c6a225d` is the first on which all five founding scenarios ran with real processes and no
violation. Later versions are measured against it. It sends audio over a direct mesh, wakes for every
datagram, and has the leader send each view to every member itself.

## Figures

`muster lab run scenarios/NAME.toml --seed N --out DIR`, on a 32-core AMD EPYC virtual machine
(2.6 GHz). The machine was busy with builds throughout (load 40 to 100), so the lab ran at
`nice -15`, and the CPU column reads high. The build had link-time optimisation off. Times are
milliseconds, as median / maximum.

| scenario | seed | on the air | remove | drop | rekey | gap | played | CPU µs a frame | bounds missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `two_people` | 1 | 163 / 171 | 169 / 169 |  | 53 / 60 | 20 / 20 | 98.6% | 373 | 0 |
| `two_people` | 2 | 172 / 189 | 182 / 182 |  | 53 / 58 | 20 / 20 | 99.2% | 366 | 0 |
| `two_people` | 3 | 173 / 190 | 194 / 194 |  | 60 / 72 | 20 / 20 | 99.3% | 318 | 0 |
| `rekey_storm` | 1 | 206 / 254 | 212 / 273 |  | 81 / 97 | 20 / 60 | 99.0% | 40 | 0 |
| `rekey_storm` | 2 | 223 / 246 | 212 / 212 |  | 82 / 93 | 20 / 40 | 99.0% | 37 | 0 |
| `rekey_storm` | 3 | 213 / 250 | 291 / 291 |  | 86 / 122 | 20 / 60 | 99.0% | 35 | 0 |
| `leader_dies` | 1 | 705 / 746 |  | 2257 / 2409 | 118 / 589 | 20 / 60 | 99.0% | 34 | 0 |
| `leader_dies` | 2 | 680 / 692 |  | 2224 / 2259 | 92 / 564 | 20 / 60 | 99.0% | 34 | 0 |
| `leader_dies` | 3 | 697 / 788 |  | 2235 / 2584 | 233 / 609 | 20 / 60 | 99.0% | 32 | 0 |
| `split_33_27` | 1 | 910 / 1393 | 151 / 1269 | 2189 / 2189 | 83 / 1021 | 20 / 200 | 99.0% | 34 | 2 |
| `split_33_27` | 2 | 952 / 1803 | 170 / 1446 | 2235 / 2235 | 97 / 1153 | 20 / 80 | 99.0% | 34 | 2 |
| `split_33_27` | 3 | 1091 / 1911 | 167 / 1677 | 2337 / 2337 | 146 / 1543 | 20 / 280 | 98.9% | 33 | 2 |
| `restarts` | 1 | 323 / 380 | 159 / 159 |  | 64 / 73 | 20 / 40 | 99.0% | 120 | 0 |
| `restarts` | 2 | 316 / 372 | 161 / 161 |  | 64 / 75 | 20 / 40 | 99.0% | 114 | 0 |
| `restarts` | 3 | 279 / 323 | 150 / 150 |  | 60 / 63 | 20 / 40 | 98.9% | 108 | 0 |

## What they said

- A join takes five one-way trips and half a frame: 160 ms on paper, 163 to 223 measured. There was
  no round trip left to remove on that path, so the work ahead was in the tails.
- The merge of 27 took 255 ms in the simulator and 900 to 1,900 ms with real processes. The simulator
  charges nothing for computing, so the difference had to be CPU at the leader.
- In the simulator, `busy_call` had a p99 of 289 ms to be on the air, but `remove_ms` had a median of
  1.6 s. A returning member kept sending under its old key to everybody else who was listed as
  dropped, on its side or not. None of the five scenarios has enough churn to show that.
- The leader of `busy_call` sent 42 Mbit/s. Every removal costs a 5.4 KB commit and every view a
  2 KB certificate, to each of 59 members, with parity on top.

This commit also had three ways to fork a view that no scenario reaches. `bugs.md` has them.
