# The socket on real networks

Area: networks. Status: decided.

Each fault has a story in `checks/networks`. The figures are single runs, on a busy machine.

| Story | `09203b5` | Now |
| --- | --- | --- |
| `dead_neighbours`: frames heard among 3, when 12 have vanished | 27%, gaps of 2.4 s | 100% |
| `second_address`: a joiner behind a NAT or a firewall | Never in | 18 ms |
| `many_interfaces`: a ticket read on the sixth of six | Never in | In, on each |
| `into_range`: two teams, 66 s after they started | Not within 42 s | 14 s |

## Packets that wait for ARP

The kernel holds up to 208 KB for each neighbour that does not answer, for 3 s, and charges it to the
socket. Most systems give a socket 416 KB. The development machine gave 8 MB, which hid the fault, and
the error was thrown away.

| Option | Why not |
| --- | --- |
| Send nothing to the silent | A listener may be silent and alive, and a healed link is found by sending |
| A second socket for those not heard lately | The dead fill that one, and a first knock or first word is lost |
| A socket for each destination | It gives up `sendmmsg`, on every frame |
| Follow the neighbour table by netlink | It needs the routes too, and a cache of both |
| **When the socket is full, open another on the same port** | |

Only the last was built. It costs nothing until the fault, needs no guess of who is dead, and loses no
datagram: the refused one is sent again, and the old socket lives on in the kernel until its queue has
gone. The port's BPF program names only the two lanes, so the new socket receives nothing. With eight
dead neighbours for 20 s, a talker's socket filled 24 times. The price is that a full socket no longer
signals a slow interface, but nothing read that signal, and the interface's queue has its own limit.

## The source address

The socket remembers which of our addresses each peer sends to. A peer that tries several keeps the
first for as long as it uses it. Following each datagram was rejected on paper: the peer challenges each
new source, which would move our source again.

A ticket's 160 characters hold five IPv4 addresses. Ordering them so that each interface had a turn was
built first, and was not enough: members' addresses and one of IPv6 take the room. A ticket that does
not work is worse than two text messages, so it now grows when it must.

## Meeting

The library's queries double their gaps up to an hour, and no host sees an event when radios come into
range. Searching again restarts at 1, 2, 4 and 8 s, and each query lists every known peer. Announcing
again is linear in the crowd, and was guessed to cost no more than the queries that it makes needless. It
did, since the library goes through its whole cache for each packet. Both ways were run on `idle_crowd`,
60 peers for ten minutes, once each, in a build without link-time optimisation:

| | kbit/s, mean | Worst minute | CPU of a peer |
| --- | --- | --- | --- |
| Never again (the release, measured earlier) | 16 | 44 | 0.13% |
| Every 18 to 23 s (`8b5df8c`) | 29 | 92 | 1.0% |
| **A turn skipped for each 12 known, up to 3, until somebody new is seen** | 19 | 89 | 0.38% |

Skipping had one weak case. Those who have just left a large camp still count it for two minutes, so two
such parties could take 90 s to meet. A turn is now skipped only within 4 s of another's announcement, as
in the Trickle algorithm: the evidence of a crowd is then never stale. The library reports only records
that change, so each announcement bears a random mark. In `out_of_crowds`, two pairs who have each left
a camp of 40 had not met after 30 s before this, and met in 5 s after it (one run each). The price, on
`idle_crowd`, was 22 kbit/s and 0.44% of a core.

## Multicast groups

There is a socket for each group, interface and version, because one socket may join only 20 groups, and
an IPv6 socket that is bound to a link-local group is bound to one interface. They are read in the prompt
lane, so multicast audio always wakes the peer. Our own datagrams come back, since other peers on the host
need the loop, and are known by their source.

## Packets before the radio redesign

`python3 checks/networks airtime_ipv4` and its fellows count at the switch's ports, for 30 members.

| Network | Silent, a second | Bound | One talker | Bound |
| --- | --- | --- | --- | --- |
| IPv4 | 4,306 | 150 | 5,706 | 300 |
| IPv6, link-local | 4,306 | 150 | 5,702 | 300 |
| IGMP snooping | 4,301 | 150 | 5,712 | 300 |
| Multicast dropped | 4,309 | 150 | 5,683 | 1,600 |

They are alike because no call used multicast yet.
