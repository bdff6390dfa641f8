# Why a full channel stayed full

Area: transport. Status: decided.

## The problem

Once every part had been made cheap on its own, `camp`, `radio_storm` and `shared_radio` were calm at 40 to 50%
of the air, and then one death or join filled the channel for good. In `camp` 48% of the frames were played.
The lab's report counts packets by first byte, which was too coarse. So a temporary patch counted them by the
frames inside, for each tenth of a second. Every figure here is from `lab sim`.

## What fed the queue

Each of these is right on a wire, and each answers a late packet with more packets.

| What was seen | Cause | Change |
| --- | --- | --- |
| 1,300 marks and replies in the second that 50 began to talk | Each talker spent its own savings on measuring the same queue | A mark's price grows with the multicast that is heard |
| 95 packets to each newcomer, and 60 handshakes | Every talker greeted it by unicast | With over eight talking, it waits for the next multicast |
| 2,500 complaints a second | Each listener earned complaints by the bundle, so a multicast earned 50 times too many | They share one bundle's earnings |
| 3,400 relayed probes a second | A complaint to a dead talker raised a doubt, and every listener searched for a relay | A few small datagrams go with no challenge, and raise no doubt |
| 130 probes of a dead leader in 100 ms | A radio tries each of those four times | A silent peer gets one datagram in 200 ms, and fewer behind a queue |
| Entrants asked every talker for keys, for 2 s | A repeated bundle held frames from before their seat | They ask only the sender, and not for those |

## Seeing the queue

All of that needs to know that there is a queue. Marks told only talkers, after three late round trips, and
added to the queue. Now each multicast carries two bytes of its sender's clock, and every listener compares
its lateness with the least that it has seen. The queue is the least lateness of 40 to 80 ms, so jitter and an
access point's holding do not count. With that, and with complaints, questions and relay searches
stopped behind a queue, a 10 s `camp` went from 48% played to 99.5%. Fewer probes of the dead came in between
those two runs, and will have helped.

Holding speakers back still goes by the slower signs. A queue of 200 ms after a leader's death is no reason to
silence half the talkers.

## What did not help

`shared_radio` was cut to 14 s for these. "Held" means that every promise held.

| Tried | Seeds that held |
| --- | --- |
| Before the last row above | 1 of 4 |
| With it, as on main | 4 of 8. Three had a p99 of 582 to 1,215 ms, and one of 3,407 |
| Also: each datagram that comes earns a reply, and no cap is guessed while others' multicast is late | 3 of 10 |
| Also: a peer without the key slows its retries too | 1 of 10 |

Some seeds that are counted as failed here were stopped after 30 to 45 s of computing, which those that held
mostly stayed under. Neither of the last two is on main. Two more were dropped. A smaller allowance for relay searches
hid a lone bridge. A longer wait before drawing a key changed nothing, because no key was being drawn: the
guess came from the counts, and a trace showed the entrants' requests instead.

## What was left

`shared_radio` still needed 70% of the air on average, and its changes come at random, so a burst filled the queue sooner or
later. [The next step](the-cost-of-a-change.md) was to make the demand fall.
