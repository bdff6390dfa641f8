# The radio design against the release

Area: speed. Status: measured.

The design changed to save air on a shared channel. The question here is what that costs on ordinary
links, with real processes. It costs time. At `73e97ac` it missed five bounds that the release meets.
At `d22c1d4` the long tails of removals and drops are gone, but it is still slower, and misses three
bounds on the time to be on the air. No run broke a promise.

## At `d22c1d4`

The release is `09203b5`. Each was built with `cargo build --release`, on a 32-core AMD EPYC virtual machine
that ran nothing else. They took turns, the release first, on seeds 7401 to 7403, with no warm-up. These are
all the runs that were made. One turn was:

```sh
target/release/muster lab run scenarios/busy_call.toml --out busy --seed N
target/release/muster lab run scenarios/leader_lost.toml --out lost --seed N
target/release/muster lab run scenarios/radio/shared_radio.toml --out radio --seed N    # not the release
```

Each commit played its own scenario files under its own lab, so a difference may be partly one of measurement.
The files differ only in their bounds, which are looser in the release's. No run had a violation or a false
eviction, and no step was applied more than about 7 ms late. Times are p50 / p99 / max, in ms.

### Ordinary links

| Scenario | Commit | Seed | On the air | Rekey | Remove | Drop | Gap | Frame delay |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `busy_call`, 385 waits | Release | 7401 | 205 / 293 / 319 | 68 / 109 / 112 | 147 / 246 / 247 | 2,111 / 2,279 / 2,305 | 0 / 20 / 80 | 31 / 62 / 214 |
| | | 7402 | 204 / 284 / 307 | 68 / 113 / 232 | 146 / 226 / 235 | 2,104 / 2,309 / 2,344 | 0 / 20 / 60 | 31 / 64 / 217 |
| | | 7403 | 206 / 296 / 322 | 67 / 118 / 264 | 155 / 268 / 317 | 2,029 / 2,339 / 2,380 | 0 / 20 / 140 | 31 / 65 / 216 |
| | New | 7401 | 227 / 401 / 1,150 | 84 / 151 / 169 | 222 / 368 / 370 | 2,168 / 2,506 / 2,532 | 0 / 40 / 120 | 52 / 113 / 218 |
| | | 7402 | 221 / 407 / 430 | 83 / 150 / 308 | 221 / 357 / 362 | 2,175 / 2,393 / 2,400 | 0 / 60 / 120 | 52 / 108 / 215 |
| | | 7403 | 232 / 407 / 609 | 84 / 155 / 201 | 233 / 374 / 382 | 2,129 / 2,482 / 2,523 | 0 / 80 / 140 | 52 / 109 / 208 |
| `leader_lost`, 394 waits | Release | 7401 | 205 / 443 / 543 | 67 / 213 / 278 | 160 / 408 / 443 | 2,196 / 2,237 / 2,237 | 0 / 20 / 40 | 30 / 63 / 215 |
| | | 7402 | 204 / 405 / 462 | 67 / 202 / 256 | 160 / 372 / 459 | 2,183 / 2,223 / 2,223 | 0 / 20 / 40 | 30 / 62 / 215 |
| | | 7403 | 204 / 437 / 489 | 67 / 216 / 294 | 158 / 366 / 445 | 2,200 / 2,243 / 2,243 | 0 / 20 / 60 | 30 / 64 / 214 |
| | New | 7401 | 223 / 503 / 652 | 82 / 213 / 284 | 224 / 503 / 560 | 2,238 / 2,316 / 2,316 | 0 / 20 / 80 | 52 / 102 / 198 |
| | | 7402 | 215 / 465 / 554 | 81 / 201 / 336 | 224 / 510 / 575 | 2,237 / 2,358 / 2,358 | 0 / 20 / 100 | 52 / 101 / 207 |
| | | 7403 | 218 / 637 / 1,136 | 81 / 203 / 512 | 229 / 613 / 798 | 2,291 / 2,622 / 2,622 | 0 / 20 / 80 | 52 / 101 / 205 |

| Scenario | Commit | Seed | Played % | Packets a frame | Bytes | CPU µs | Busiest uplink, kbit/s | Exit status | Missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `busy_call` | Release | 7401 | 99.38 | 8.81 | 1,704 | 757 | 33,877 | 0 | |
| | | 7402 | 99.38 | 8.86 | 1,733 | 752 | 34,399 | 0 | |
| | | 7403 | 99.34 | 8.93 | 1,727 | 733 | 34,299 | 0 | |
| | New | 7401 | 99.97 | 1.84 | 630 | 655 | 12,164 | 3 | On the air p50 (220) and p99 (320) |
| | | 7402 | 99.94 | 1.79 | 616 | 604 | 12,071 | 3 | The same |
| | | 7403 | 99.96 | 1.80 | 614 | 614 | 11,993 | 3 | The same |
| `leader_lost` | Release | 7401 | 99.38 | 7.81 | 1,589 | 706 | 3,914 | 0 | |
| | | 7402 | 99.37 | 7.58 | 1,537 | 666 | 4,593 | 0 | |
| | | 7403 | 99.37 | 7.60 | 1,556 | 668 | 4,228 | 0 | |
| | New | 7401 | 99.98 | 1.63 | 580 | 636 | 1,787 | 3 | On the air p99 (500) |
| | | 7402 | 99.98 | 1.62 | 579 | 600 | 1,466 | 0 | |
| | | 7403 | 99.97 | 1.61 | 570 | 598 | 1,312 | 3 | The same |

By the new bounds, the release would miss `busy_call`'s `bytes_per_frame` (850) and `uplink_kbit.max` (15,000) in
every run, and no bound on time.

### `shared_radio`

The release [cannot form this call](radio-baseline.md), and did not play it. Each run had 385 waits.

| Seed | On the air | Rekey | Remove | Drop | Gap | Frame delay |
| --- | --- | --- | --- | --- | --- | --- |
| 7401 | 271 / 454 / 515 | 91 / 180 / 241 | 265 / 949 / 1,297 | 2,170 / 3,042 / 3,333 | 0 / 40 / 100 | 48 / 99 / 199 |
| 7402 | 267 / 474 / 503 | 91 / 179 / 339 | 277 / 434 / 496 | 2,184 / 2,524 / 2,626 | 0 / 40 / 80 | 48 / 101 / 205 |
| 7403 | 272 / 607 / 808 | 91 / 152 / 194 | 277 / 420 / 944 | 2,148 / 2,561 / 3,112 | 0 / 40 / 120 | 48 / 98 / 211 |

| Seed | Air % | Played % | Packets a frame | Bytes | CPU µs | Busiest uplink, kbit/s | Exit status | Missed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7401 | 49.2 | 99.69 | 0.25 | 84 | 743 | 1,194 | 3 | Remove p99 (500) and drop p99 (3,000) |
| 7402 | 49.3 | 99.68 | 0.26 | 88 | 756 | 1,427 | 0 | |
| 7403 | 51.2 | 99.71 | 0.26 | 87 | 732 | 1,331 | 3 | On the air p99 (500) and air (50) |

No miss was traced. These seeds were not simulated, so the runs do not show whether real processes or the seeds
are the cause. A whole run of `shared_radio` took 96 s and one of `busy_call` 68, for the same 60 s of play; that
was not traced either.

## At `73e97ac`

### Method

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

### `busy_call`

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

### `full_call`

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

### What is not known

- No cause was traced. Frame delay rose by about 22 ms at the median in both scenarios, close to one frame, which
  suggests that frames wait to share a packet. That is a guess. The tails of removals and drops are unexplained.
- `many_small_calls`, WebRTC and Tox were not run.
