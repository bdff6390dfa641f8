# Introductions

Area: networks. Status: decided.

The field guide told everybody to take along the address of one device that stays on. On a mesh that
drops multicast, that helped only the people of that device's own channel: it cannot open a knock at
another channel's gate, so it stayed silent, and teammates ten metres apart never met.

## What the introducer does

Only the last of these was built. The costs of the others are arithmetic, for 6,000 devices.

| Way | Why not |
| --- | --- |
| Hand out every address that it knows | 42 KB to each device, and then a sweep of 6,000 knocks for each channel and ring |
| Pass each knock on to everybody | It cannot read a channel's knock, so one costs 6,000 |
| Keep a link to each client, as a ring's line does | A line repeats itself twice a second. Opened afresh for each question, it costs a 453-byte knock and several round trips every time |
| A distributed hash table | It solves a harder problem, with upkeep on every radio. People here share one address |
| **A list of tags, in a session that lasts** | Two small packets a turn for each device |

A channel's tag comes from the channel's secret, so only its own people can ask for it. Nothing is
pushed to those who are already listed. The newcomer is told of them and knocks, and channels already
return every knock. What is learnt goes into the one list of neighbours, so rings needed no change, and
a lying introducer can only waste knocks.

The turn grows with the list, as RTCP's interval does with a session. The price is that an introducer
of 6,000 which restarts is blind to a device for up to six minutes. Hence the advice to give two addresses.

## Who speaks first

A revoked card still has the organisation's secret, so the gate proves nothing, and one end must show
its card to somebody unproven. If the introducer went first, a thief could scan a network for device
keys, since every peer is an introducer. The client goes first, to an address that a person chose, and
shows only its pass. A lost tablet at that very address learns device keys and hashes of channels, and no tag.

The first draft numbered each session's requests from the clock. A repeated knock draws the same answer,
and so the same key, and a hurried request could have outrun the clock and reused a nonce. One counter
now serves all of a device's sessions.

An introducer on a channel of its own would never have heard of a revocation, since notices travelled
only inside calls. They now ride on these messages too.

## The load was somewhere else

In the simulator the introducer of 500 idle devices handled 48 packets a second, and that of 6,000 handled 51,
as planned. But with
real processes, its port was far busier than its four clients could explain. Every channel knocks once
a second at each neighbour, and the typed address is everybody's neighbour: 1,500 knocks a second, thirty
times the introductions. So the introducer now says whether it shares a channel with the asker, and is
left alone if not. Typed addresses were also hailed every second for ten minutes; that stops once one answers.

The port's count fell only from 87 to 72 in 10 s, because it also held flooded multicast that the host
drops. The datagrams that reach the introducer are now 7.
