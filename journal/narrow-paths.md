# Paths that drop long packets

Area: transport. Status: decided.

## The problem

Behind a router that silently dropped packets over 1,000 bytes, a joiner was seated and deaf. Its knock
and its pulses fitted, so it was voted in and stayed in touch. The views and its Welcome came in
fragments of 1,100 bytes, which never did. `doctor` found nothing, because a hail is 32 bytes.

On a shared radio every packet has a fixed cost. So the cure could neither shorten everybody's packets
nor probe every path.

## Options

Only the last was built. The others fell to reasoning, and have no numbers.

| Option | Why not |
| --- | --- |
| Fragments of 500 bytes for all | It doubles the packets of every change, for a rare path |
| Probe each link as it opens, as QUIC does | 3,540 long packets and their replies in a call of 60 |
| Let the kernel fragment | It does so only after an ICMP error, which is what is missing. IPv6 stops at 1,280 |
| Cut a stuck message again, into shorter fragments | It mends reliable messages only. Knocks, shards and relayed datagrams would each need their own |
| Slice as soon as a message is stuck | A full queue also makes messages stick, and would be answered with three times the packets |
| **Slice whole datagrams at the device's edge, after a test** | |

The test is two hails, a long and a short. A dead peer or a full queue loses both, and nothing follows.
Loss can take just the long one, so the test is repeated while slices flow, and one long reply ends them.
The state is kept by address for the whole device, so a second call or a restarted peer finds it ready.

Knocks could not use the test. A peer does not answer a knock for a call that it is not in, so every
bystander on the LAN would look stuck. One repeat in four of a long, unanswered knock is sliced instead.

Also dropped: testing the way back to whoever sends us slices. It would save one detection, but a
replayed datagram with a forged source would draw a 1,232-byte hail to a bystander.

## Figures

`python3 checks/networks narrow_path`: a call of 8, a tunnel of 576 bytes, no delay. At `09203b5` the
joiner heard nothing in 38 s. Now it is on the air in 508 ms (one run), and only its path gets slices.
In simulated time at 25 to 35 ms, the test allows 2.5 s.

## What is left

- The first long message in each direction costs about four timeouts and a round trip.
- Slices have no seal. Their id is part of the datagram's tag, so only somebody who sees the traffic can
  spoil them, or forge the long hail's reply. A flood of hails can use up the replies' allowance, and so
  put off the finding. Wide paths are touched by none of this.
- There is one slice size. A path of 1,200 bytes gets three slices where two would do.
