# The radio design against the release, off the radio

The design changed to save air on a shared channel. The question here is what that costs on ordinary
links, with real processes. It costs time: the new commit always misses five bounds that the
release meets, and meets two that the release misses. No run broke a promise.

## Method

The release is `09203b5`, and the new commit `73e97ac`. Each was built with `cargo build --release`, on a
32-core AMD EPYC virtual machine that ran nothing else. They took turns, the release first, on seeds
7301 to 7303, with no warm-up. These are all the runs that were made. One turn was:

```sh
target/release/muster lab run scenarios/busy_call.toml --out busy --seed N
target/release/muster lab run scenarios/full_call.toml --out full --seed N
gcc -O2 bench/rivals/src/udp_floor.c -o floor -lm && ./floor 1 60 5 mesh 20
```

Both commits played the new commit's scenario files, at full length, and used its floor. The release is
therefore judged by bounds that were tightened after it. Each commit's own lab drove and checked it,
and the checker changed between them, so a difference may be partly one of measurement.

The machine was not the limit. By `vmstat`, it was at least 73% idle in every second, and no step was applied more than 7.1 ms late.

## `busy_call`

Times are p50 / p99 / max, in ms. Each run had 385 waits to be on the air, no false eviction and exit status 3.

| Commit | Seed | On the air | Rekey | Remove | Drop | Gap | Frame delay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Release | 7301 | 201 / 297 / 473 | 67 / 112 / 133 | 151 / 254 / 268 | 2,026 / 2,361 / 2,389 | 0 / 20 / 40 | 30.6 / 65.3 / 217 |
| Release | 7302 | 203 / 269 / 353 | 68 / 200 / 280 | 155 / 385 / 388 | 2,101 / 2,306 / 2,365 | 0 / 20 / 80 | 30.6 / 64.6 / 216 |
| Release | 7303 | 211 / 312 / 501 | 68 / 117 / 203 | 150 / 237 / 297 | 2,049 / 2,281 / 2,324 | 0 / 20 / 60 | 30.6 / 63.6 / 217 |
| New | 7301 | 227 / 413 / 542 | 83 / 113 / 195 | 233 / 1,350 / 1,975 | 2,154 / 4,130 / 4,204 | 0 / 40 / 80 | 52.8 / 107.2 / 214 |
| New | 7302 | 228 / 423 / 781 | 84 / 150 / 222 | 230 / 1,313 / 1,330 | 2,136 / 3,240 / 3,275 | 0 / 40 / 80 | 52.9 / 110.6 / 216 |
| New | 7303 | 227 / 434 / 505 | 84 / 112 / 183 | 225 / 796 / 1,040 | 2,158 / 2,877 / 3,069 | 0 / 40 / 80 | 52.7 / 111.4 / 210 |

| Commit | Seed | Played % | Packets a frame | Bytes | CPU µs | Uplink kbit/s, p50 / max | PSS MB, p50 / max | Lab lag max, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Release | 7301 | 99.36 | 9.05 | 1,757 | 779 | 439 / 34,123 | 2.93 / 4.93 | 6.0 |
| Release | 7302 | 99.36 | 8.87 | 1,713 | 767 | 426 / 35,292 | 2.79 / 5.29 | 4.4 |
| Release | 7303 | 99.35 | 8.84 | 1,729 | 793 | 424 / 34,441 | 2.89 / 4.99 | 5.8 |
| New | 7301 | 99.91 | 1.99 | 647 | 643 | 133 / 12,255 | 3.00 / 5.32 | 4.9 |
| New | 7302 | 99.92 | 1.92 | 632 | 638 | 125 / 13,672 | 3.03 / 5.32 | 7.1 |
| New | 7303 | 99.93 | 1.95 | 643 | 651 | 136 / 12,562 | 3.07 / 5.54 | 4.7 |

In every run the release missed `bytes_per_frame` (850) and `uplink_kbit.max` (15,000). The new commit missed
`on_air_ms.p50` (220), `on_air_ms.p99` (320), `remove_ms.p99` (400) and `drop_ms.p99` (2,600).

## `full_call`

Every run played 100% of the frames. The floor ran just after each, and delivered everything, with a p99 delay of 20 ms.

| Commit | Seed | CPU µs a frame | Floor, µs | Floors | Packets | Bytes | Frame delay, p50 / p99 / max | PSS MB, p50 / max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Release | 7301 | 6.57 | 7.27 | 0.90 | 0.286 | 119.7 | 17.8 / 37.1 / 41.2 | 1.97 / 2.93 |
| Release | 7302 | 6.73 | 6.91 | 0.97 | 0.289 | 119.9 | 18.1 / 37.7 / 41.2 | 1.98 / 2.91 |
| Release | 7303 | 6.99 | 7.17 | 0.98 | 0.286 | 119.7 | 18.0 / 37.6 / 43.0 | 1.95 / 2.95 |
| New | 7301 | 7.07 | 6.88 | 1.03 | 0.263 | 118.5 | 40.4 / 78.6 / 82.2 | 2.17 / 2.97 |
| New | 7302 | 7.49 | 6.65 | 1.13 | 0.263 | 118.6 | 40.5 / 78.9 / 82.0 | 2.14 / 2.88 |
| New | 7303 | 7.65 | 6.83 | 1.12 | 0.263 | 118.7 | 40.5 / 78.9 / 84.9 | 2.14 / 2.94 |

The release met every bound. The new commit missed `frame_delay_ms.p99` (60) in every run. Both miss the target of 0.8 floors.

## What is not known

- No cause was traced. Frame delay rose by about 22 ms at the median in both scenarios, close to one frame, which
  suggests that frames wait to share a packet. That is a guess. The tails of removals and drops are unexplained.
- `many_small_calls`, WebRTC and Tox were not run.
- Later commits change repairs, bundles and the waits for a seat, and were not measured here.
