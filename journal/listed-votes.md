# Ed25519 votes in a large call

Area: membership. Status: decided.

## The problem

BLS was 27% of the processor time of a real `busy_call`. A member signs in 0.3 ms and checks a certificate in 1.6. Whoever counts spends 3 ms more after the last vote.
With Ed25519 those are 0.01, 0.9 and nothing, since each vote is checked as it comes. But a certificate of 31 votes is then 2 KB, where the sum is 120 bytes.

## The design

The leader's warrant names the form: `HurriedLeader` asks for Ed25519, in a view of up to 128. That adds no byte to any other proposal. Its signature covers the choice, or whoever passes a proposal on
could split the votes between the two forms. A tally keeps the forms apart, because whoever counts a ballot again has not seen the proposal. First phases, testimony and all later rounds stay with BLS.

## The options

Simulated, with seats charged and [the driver's reports](the-slowest-joins.md#a-true-tablet), pooled over seeds from 101: 16 at `--computing 1`, and 8 at 4. Times are ms to be on the air. Both columns also have [the lasting survey](the-cost-of-a-view.md).

| `busy_call` | BLS | Ed25519 wherever there is room |
| --- | --- | --- |
| `--computing 1`: p50, p90, p99 | 151, 180, **219** | 150, 183, 237 |
| Bytes for each frame played | 936 | 1,181 |
| The leader's uplink, Mbit/s | 17.7 | 26.4 |
| `--computing 4`: p50, p90, p99 | 255, 348, 473 | **234, 327**, 470 |
| The worst p99 of a run there | 1,454 | **666** |

Real processes, three runs each in turn on 32 cores, with `leader_lost` beside them and none of that day's other mends:

| | BLS | Ed25519 |
| --- | --- | --- |
| µs of CPU for each frame played | 906 to 946 | **761 to 793** |
| p50 | 164 to 170 | 160 to 167 |
| p99 | 286, 291, 452 | 267, 390, 584 |

So it saves a sixth of the processor time, and on a quick processor makes the slowest joins slower. The traces show two reasons.

- A certificate is two datagrams, so more listeners lack one. An entrant waits for the last listener.
- A member who returns within a few views of its drop cannot jump, and downloads every step. That was 45 KB, about four times what sums take, which is more than one window, and has too little parity.

It has a third cost. History and archive are bounded in bytes, so they hold a quarter as many such views.

**Chosen:** Ed25519 only while the leader has been short of processor time in the last minute, and all have room. Radios, caps and backhauls never have room, so it costs them nothing, unless a call that had room loses it: its returners then download the long certificates that were made before.
A simulated run in which computing is free never takes this path.

## The trigger is not right

"Short of processor time" means that timers wake the device late. The driver counts only timers that ended a sleep, and the simulator also those that fell due while the peer computed.

- So a simulated leader passes for starved even at `--computing 1`. There `busy_call` sends 1,179 bytes a frame, and its p99 is 267.
- Real leaders on 32 cores stayed with BLS, by their 811 to 947 bytes a frame.
- By reading, a slow tablet that has a core to itself would stay with BLS too. Only one that waits for its processor gains.

The length of the leader's own stalls would be a better sign. They are about 55 ms at `--computing 4`. This was found too late to change.

## What failed

The first build took `leader_lost` from a p99 of about 330 to over 600, in all three real runs. An heir sent the last three certificates in one datagram with its first phase. They no longer fitted, so the message was dropped, and the ballot waited for its repeat.
They now go apart, and only those that the old leader is not known to have announced.

We had expected the gain to be in latency, at the counters. It is 3 ms of 150.

## The trigger, mended

The choice was between mending it and deleting the mechanism. **It stays, since it gains where real leaders take it.** With four busy calls on 32 cores the leader passed for starved in ten runs of twelve, for at least some seconds.
On eight cores, in [four turns](one-late-member.md#what-it-gains) with a leader that keeps its room:

| Real `busy_call` | BLS | Ed25519 while starved |
| --- | --- | --- |
| p50 | 203, 195, 214, 207 | **177, 181, 173, 183** |
| p99 | 360, 325, 543, 371 | 281, 317, 345, 408 |
| µs of CPU for each frame played | 741 to 790 | 638 to 698 |
| Bytes for each frame played | 841 to 900 | 1,051 to 1,086 |

Two things were wrong, and are changed:

- **The simulator** now reports only the timers that ended a sleep, as the driver does. A leader at `--computing 1` stays with BLS. This changes only runs in which computing takes time, where a peer now has no lag unless its wakes are late.
- **A slow processor** is a second trigger: two wakes of 30 ms within 5 s, in the last minute. One may be a pause. It acts on nothing but the form of votes.

At `--computing 4`, seeds 806 to 809 then had a p50 of 223 to 234, and a p99 of 498, 458, 418 and 456, against a goal of 400. They sent 1,056 to 1,097 bytes a frame, so the trigger held.
**The second trigger's own gain was not measured:** the runs without it, those at 1 and eight more with it were stopped unfinished after 75 s. The evidence for it is the first table. The 30 ms lie between a tablet's commit for 60 and a server's, and were not tuned.

Making the driver count as the simulator did was the other way. Every busy leader would then be starved, which also lengthens its bundles and its deadlines.

## Up to 31, whoever leads

Both reasons against listed votes were reasons of size: a second datagram, and long downloads. A majority of 31 is 16 votes, or 1,024 bytes, which fit one datagram even through a relay.
And the fewer the votes, the more they save: by the table's prices a member of 10 spends 0.3 ms on a view where it spent 1.9, and a member of 30 spends 0.9 for 2.1.
Calls of 9 to 16 never listed their votes, even when starved, since the test for room was that of voting ahead, which begins at 17. The fleet has 290 calls of 7 to 30.

So a leader of up to 31 now asks for Ed25519 whenever all have room. Simulated at `--computing 1`, in the 2 s after a heal, one run each, with [each signature checked once](checked-once.md):

| | 30 calls of 7 to 12 | 10 calls of 15 to 30 |
| --- | --- | --- |
| BLS signatures made | 129, now 0 | 463, now 0 |
| Pairings | 180, now 6 | 559, now 3 |
| Ed25519 checked | 3,269, now 3,007 | 4,602, now 9,283 |
| ms of priced cryptography in all | 584, now 257 | 1,586, now 648 |
| Median ms to be on the air | 211, now 215 | 243, now 252 |

It costs each member 230 to 940 bytes more for each view in the chain, and twice that on the wire, where a certificate is sent twice. In a call of 31 that was 60 datagrams either way, of 209 bytes and now of 1,153.
Two tests of the starved leader had a call of 24, whose votes are now always listed. They have 44, and the same limits.

With `bench/versus.py` on 300 fresh seeds of up to 36 peers, both changes together failed 8 runs against 6, on `time`, and none on safety. Of the two new ones, one is on a radio, where votes are not listed. In the other a talker sent no voice for 2 s after a pause, with every certificate on time.
In real runs of the fleet's proxy BLS went from 3.0% of all samples to 1.9%, and Ed25519 from 1.1% to 1.4%. Those are one run each, under unequal load.

Testimony stays with BLS. Listing it would save each member about 1 ms for a drop, by estimate, but it lies in the step, which every returner downloads at the heal.
