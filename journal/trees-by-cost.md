# Trees, chosen by what they cost

Area: transport. Status: decided.

## The problem

Views used trees only under 4.5 Mbit/s, a limit that was meant to tell an uplink from a radio. So in `field/swarm_wider`, more room made a crowd slower: the leader sent
a hundred copies of 11 kB itself, and was outbid before they had left. Voice used a tree only when a mesh would take over two thirds of the cap, and that nearly full uplink delayed all else.

## The decision

Both now compare times. A view takes trees if three levels of shards, two more hops and a margin for a dead carrier take less than the copies. Voice takes the shape whose last
listener waits least. A [site's label](sites.md) tells a radio from an uplink, which no rate can.

| Also | Why |
| --- | --- |
| No tree for views until a cap is known | A first version used them for any long message. On wide links the hops cost more than they saved, and a leader who used trees never sent enough to learn better |
| An heir starts from the last leader's cap | Its first view would flood an uplink that it has never measured |
| A tree's bundles repeat the one before, where that fits | Two hops lose twice as much, and a repair comes too late |
| More parity down trees | A newcomer waits for the last member, and most large trees left one short of a shard for 200 ms |

These were measured only together: see [the field](../bench/RESULTS.md#in-the-field).

## What it broke, and what else was found

| Fault | Cause | Mend | Result |
| --- | --- | --- | --- |
| `large_no_multicast`: a gap of 1.9 s with nothing wrong | A talker took the radio for a cap of 2.6 Mbit/s, and planted a tree with two frames to a bundle. That is twice a mesh's packets. The guard against it began at 60 listeners, and there were 59 | On a shared radio a tree's bundles are as long as a mesh's | Longest gap of eight seeds: 1,860 ms to 80 |
| `quiet_81_no_multicast`: a view took over 4 s | An heir took the radio for a cap, and used trees. Their short shards and parity were over 2,000 packets, for 480 plain ones. The model counted only bytes | For over 64 receivers, a tree's air counts four times | No wait is left open on nine seeds, and three still have a gap. Smaller calls keep the old model, and were not measured with the new |
| A dead forwarder cost two bundles in a row | Turns go by place among the able, and shift when one fails | Skip the last bundle's forwarders | 80 ms to at most 60 |
| `first_word`: 56 press at once on 1 Mbit/s | Forwarders who talk are spared, but the hub says that of all 56 for half a second. So the ten who go on forwarded for all the rest | In a capped crowd, spare those whose frames still come, and send no complaints | 12 seeds of 16 kept promise 5, and now 16. Either half alone: 6 and 7 of 8 |

Taking the last forwarders out of the list, and not skipping them, reshuffled the turns. A talker then took 380 ms to find the few who were left after a split, against a bound of 300.
`first_word` still has a median gap of 440 ms, so it has little to spare.
