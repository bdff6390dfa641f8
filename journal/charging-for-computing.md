# Charging for computing in the simulator

Area: testing. Status: decided.

## The problem

`busy_call` had a p99 of 343 ms in the simulator, and 430 to 872 with real processes. A join costs about 20 ms of processor time, and the simulator gave it away.
Tuning to a simulator that lacks a cost is wasted, and calls of hundreds are limited by little else.

## The options

| Option | Verdict |
| --- | --- |
| Charge the thread's real processor time | Tried earlier. It covers everything, but no run repeats, so no failure can be replayed. And the peers of a run share their checks of signatures, so only the first would pay |
| A price for each kind of message | It would have to be kept true by hand through every change of the protocol, and could not show the gain of computing less |
| **Count the costly operations where they are done, and price them from a table** | Chosen. A real peer pays one look at a thread-local for each |

A check whose result a peer remembers is charged once to each peer, whoever really made it. A peer that is busy lets its datagrams wait and then takes them in one
wake. What it sends leaves at the wake's end, and a write starts at once, as in the driver. With the charge off, nothing is deferred and runs are as before.

## The table

The prices are those measured earlier on an idle server core: a vote 0.5 ms, adding 31 up 2.7 ms, checking a certificate 2.4 ms, a wake 39 µs.
As a check, 15 s of `busy_call` were run with every step's real thread time beside its counts, and fitted by least squares. The machine was full, with both threads of each core in use.

| µs | Table | Fitted, on a full machine |
| --- | --- | --- |
| Hash | 2 | 4.3 |
| Ed25519 signature | 15 | 34 |
| Its check | 55 | 68 |
| X25519 | 45 | 43 |
| BLS signature | 450 | 748 |
| Adding one to a sum | 100 | 183 |
| Unpacking a key | 25 | 37 |

So a full machine is about `--computing 1.7`. The fit for pairings was useless, because most were remembered and took no time. Those that were really made took 3.7 to 6.3 ms there, with their keys.

## What it leaves out

Steps that did no cryptography took about 13 s of that run, against about 26 s for cryptography. The table charges them only by the wake and the datagram,
so it misses work that grows with the call, such as a survey of all members. It also gives each peer a core to itself, where sixty real ones share what there is.
