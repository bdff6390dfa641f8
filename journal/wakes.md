# How often to wake

A driver that wakes for every datagram spends more CPU on waking than on anything that it then does.
The alternative stops watching the socket while traffic is steady, and reads it at its next timer or
after a bounded wait: 21 ms in calls of up to eight, 7 ms in larger ones, and 2 ms for 300 ms after a
write or an event. The eager driver is the parent of the commit that adds `host/pace.rs`.

## CPU

Real `muster` processes on loopback, all talking, with no injected delay. CPU is the scheduler's time
for all their threads over 4 s, in µs for each frame played. The two drivers ran alternately, three
times each, on a shared 32-core host with a load of 40 to 50.

| | Eager | Gathering |
| --- | --- | --- |
| 25 calls of four | 94.5, 98.9, 81.8 | 50.6, 45.0, 43.4 |
| One call of 60 | 27.3, 42.2, 32.6 | 17.1, 16.7, 15.7 |

## What it costs

`lab run scenarios/small_calls.toml`, with the two drivers side by side. Each cell is eager / gathering.

| Seed | µs a frame | Frame delay p99, ms | On the air p50, ms | On the air p99, ms | Violations |
| --- | --- | --- | --- | --- | --- |
| 2 | 173 / 123 | 36 / 53 | 191 / 191 | 1,149 / 1,906 | 0 / 2 |
| 3 | 165 / 110 | 35 / 53 | 186 / 191 | 1,183 / 1,226 | 0 / 0 |
| 4 | 156 / 103 | 35 / 53 | 188 / 197 | 956 / 1,240 | 0 / 0 |
| 5 | 179 / 134 | 37 / 53 | 181 / 189 | 1,261 / 1,269 | 0 / 0 |

Seed 1 ran while the host's load was over 1,000, and gave 3 and 16 violations. The two of seed 2 are
one pair that lost each other for 740 ms; the cause was not found.
