# Finding each other

Area: networks. Status: decided.

Until now a ticket's four addresses were the only way in, and every test ran on loopback or one flat
subnet. The real networks are a LAN that hands out new addresses each morning, a mesh that drops
multicast, and satellite or cellular links behind NAT. Figures here are from `checks/networks`, on a
loaded machine, with no delay on the wire.

## One list of hints

Three features wanted addresses: stale tickets, channels and ringing. Each could have had a search of
its own. Instead the host feeds one ranked list to the `Peer`, and nothing on it is trusted. That
keeps the protocol free of I/O, and lets a test feed the same list by hand.

An announcement could carry a blinded hint of its call or channel, so that a seeker knocks only where
it should. That was not built. A hint that a seeker can recognise is the same for all members of a
call, or can be tested by anybody who ever held a ticket, so the LAN would learn who is with whom.
The price is that a seeker knocks at strangers: at 100 a second, 0.6 s for a LAN of 60. On a LAN of
1,000 it would take 10 s to try them all, but a call of n members is met after an n-th of that.

The mDNS library joins its group on every interface as soon as it starts, before it can be told which
to use. So a peer on loopback must not start it at all. It is also started afresh on each change of
network, rather than left to notice: its own check runs every 5 s, and a new start drops the old LAN's
cache and draws a new name.

mDNS does not repeat a record within a second. A joiner that starts just after a member has announced
itself therefore waits about 1.1 s, against 0.3 s otherwise. Probing for name conflicts is turned
off, since the names are random.

## Punching: two designs

The first (`641ac88`) added nothing to the links. The leader already tells everybody where it saw a
newcomer, and both ends already challenge that address with every heartbeat, which is a simultaneous
open. The second (`5519ad0`) has the two ends of a relayed link name their own addresses to each other.

| Story | Hints from the leader | Ends name their addresses |
| --- | --- | --- |
| Two cone NATs, at a join | Direct | Direct |
| Five behind one NAT with no hairpin | Relayed through the outside, on their own LAN | Direct |
| The outside member of that call restarts | A gap of 621 ms, which breaks a promise | Longest gap 40 ms |
| A member moves to another cone | Relayed for good | Direct again |
| A member moves to the other's LAN | Relayed for good | Direct |

The guess was that hints would fail at the first row, and they did not. They fail where the address
that the leader saw is of no use between the two, and where it changes with no new view.

A third way is for the relay to attach the sender's address to what it forwards. That gives the
outside address only, so it does not mend the second row, and it takes up to 19 bytes from the largest
frame. It was not built.

A peer first learned its outside address from the challenges sent to it, each of which said where it was
going. That cost 8 bytes on every datagram of every new link, enough to shift the tests of thin uplinks,
and told nothing if the one challenge that counted rode on a full frame. Now a peer asks with a spare bit
of its pulse until it is told, and again after each challenge. The addresses are
gathered again from the working links at each sweep. Remembering the latest was simpler, but cannot
be cleared safely: word of the new outside address can come before the kernel's word of the move.

Naming slows to one address in 4 s. At every heartbeat, a call of 60 behind symmetric NATs would
send one more hopeless challenge for each heartbeat.

## Link-local addresses

A link-local address needs an interface number, which is meaningless on another host, and which the
wire format dropped anyway. Rather than teach tickets, hints and records about it, the socket strips it
and puts it back.

The first version took the lowest address of each announcement, and failed the story in which hosts
have two interfaces. The library announces every link-local address on every interface, since all are
in one subnet. A neighbour now gets up to four.

## Hails

`doctor` has to tell a person whether a typed address is right, and a knock cannot: it takes a call's
id. The port used to be silent to strangers, and now replies to one 32-byte datagram. An ICMP error
could have told "nothing there", but never "something there", and firewalls drop it. A peer on a LAN
announces itself anyway. The same datagram opens a founder's NAT to a typed address.

## Whom a stale ticket believes

With discovery, anybody on the LAN can answer a knock, if it has the call's id. Believing any holder
of the same ticket is no worse than the call itself, which would seat that holder, except in a call
that asks its people. So a ticket now says whether its call asks. A key known only to seated members
would serve those calls too, but takes 7 more bytes of a full ticket.

## Two false alarms

A remembered address seemed not to work. The story had moved a host back to its old address on a new
virtual card, and the other's ARP cache held the old card for longer than a joiner waits. The stories'
cards now keep their hardware addresses. The same will happen where DHCP gives a fresh device an
address that another has just had.

One move in about twenty lost 1,358 ms, and a second of the mover's frames then arrived in one burst.
That is what the kernel's queue for an unanswered ARP request would do, and the story gave a host its
address before the switch's port was known to forward. No capture confirmed it. The stories now wait for
the port, as DHCP would, and it has not come back.
