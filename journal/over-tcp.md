# Where UDP is blocked

Area: networks. Status: decided.

## The problem

Hotels, hospitals and county networks block UDP. A shelter there was cut off, and `doctor` could only say so.

All figures are from debug builds in namespaces, on a busy machine. Links have no delay unless one is given.

## The choices

Only the chosen column was built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where does TCP live? | In the host, as one more way to a carrier's address. The peer only says which silent addresses may be carriers, and simulated runs do not change | A kind of path in the links: every member could then be dialled, but those behind such a firewall reach only the carrier anyway |
| What does the carrier call such a client? | An address in `100:0:0:1::/64`, made of the far host and a serial number | The far end's address. Behind a NAT its port can be another device's for UDP |
| TLS? | Always, by rustls, with a certificate that nobody checks | Plain TCP: a firewall that looks at port 443 drops it, and `only_tls` in the stories does. Both kinds: twice the dials, to save 22 bytes a write. Checking the certificate: the carrier proves its card inside, and a proxy that opens TLS would be refused for nothing |
| A WebSocket inside? | No | It would pass a proxy that demands HTTP. But those mostly demand a trusted certificate and a name too, which a carrier in the field does not have |
| How is stale voice kept out of the kernel? | Receipts from the far end. Nothing is written while one is overdue | `TCP_NOTSENT_LOWAT`: Windows lacks it, and it sees neither what is in flight nor what a satellite's accelerator holds. A small send buffer also bounds the rate on a long path |
| When is TCP taken? | A connection that has answered stands by for 8 s, and is taken whenever the carrier is silent after a grace | "If no hail by UDP is answered". A firewall that passes each flow's first packets answers every hail from a new port, so the device would go from port to port for ever |
| When is it left? | After 14 replies to 24 hails | At the first reply, for the same reason |
| Threads | One for all connections, started when needed | One each: a carrier may have thousands |

## What it gives

| | Linux's host | Portable |
| --- | --- | --- |
| On the air after UDP is blocked, IPv4 and IPv6, ms | 1,162 to 1,308 | 1,237 and 1,245 |
| The same with a round trip of 60 ms | 1,929 | |
| Only twelve packets of each flow pass | 1,036 | 1,128 |
| A carrier restarts, with all on TCP | 1,153 and 1,183 | 1,212 |
| Back on UDP after it works again | 3,326 to 3,642 | 3,441 and 3,462 |
| The longest gap as it moves back | 33 to 89 | 27 and 30 |
| The longest gap beside 200 idle, slow and garbled connections | 63 and 72 | 49 |

In `shelters` both sites have only TLS on port 443 from the start. The judges of all five promises hold there, through an alert, an expulsion and a ring.

### Loss

One run of `checks/networks lossy_tcp`, 15 s for each cell. One client is 30 ms from the carrier each way. A gap is the time between two frames, so 20 ms is none.

| Lost each way | UDP: frames heard | Gap in the median second, and the longest, ms | TCP: frames heard | Gaps |
| --- | --- | --- | --- | --- |
| 0 | 100% | 21, 23 | 100% | 20, 44 |
| 1% | 100% | 24, 46 | 99.9% | 62, 181 |
| 3% | 99.7% | 39, 60 | 99.6% | 137, 240 |
| 10% | 98.6% | 40, 67 | 100% | 180, 310 |

TCP loses no more frames, and delays them in bursts. They were not played through the player, whose wait must grow to cover those gaps. On a longer path the gaps grow with the round trip.
A blackout of 1.5 s cost 2.8 s: TCP backs off, and the first dial was lost in it too.

### The random check

It now draws blocked UDP too, at either site, and demands everybody back within 5 s.

| Host | Seeds | Failed | Changes | Over 2 s | Worst, ms |
| --- | --- | --- | --- | --- | --- |
| Linux | 5001 to 5200 | 0 | 1,600 | 24 | 3,296 |
| Portable | 1 to 24 | 0 | 192 | 5 | 2,797 |

On Linux all but one of those over 2 s came after UDP had been blocked in that run. Most were a restart of the carrier. The one was a replugged cable, at 2,338 ms.

## Wrong guesses and surprises

- **That TCP would be the last resort in time as well.** A router that restarts drops all UDP for a moment, so TCP mended `dead_flow` before a new port could. The device then moves on to the new port. That story now blocks TCP.
- **That a carried member in touch shows a working uplink.** On the carrier's own LAN two neighbours can be carried too. `doctor` passed a dead uplink for that, and now counts only direct paths.
- **That TCP looks after packet sizes.** A tester (a model) put a hole for packets of over 1,400 bytes behind the block, and the device never got in. Segments are now clamped to 516 bytes at both ends.
- **That the first story of a firewall which counts packets tested anything.** It measured 0 ms, since TCP had been taken during the router's restart that was meant to reset the count.

## Beside it

- A carrier on the portable host opens a socket at each of its addresses, tied to that interface, and answers by the one that a client came to. Its TCP listeners do the same on both hosts.
  `carrier_gains_a_route` now passes there with no gap. A library with `IP_PKTINFO` for every system would have replaced the whole portable socket, and could not be tried on Windows or macOS.
- From a carrier's own LAN nothing outside can be hailed, so `doctor` goes by who is lost, and on the carrier by when it last heard another network. Both can also mean that the others have gone home, and it says so.

## Not done

- A move between TCP and UDP makes a new session, which costs two round trips of voice. A session that followed its client would let a copied packet redirect it.
- A filter that passes only UDP of under 120 bytes passes all that a carrier is asked, so the device stays on UDP, and deaf.
- A guest has no carrier, and no ticket leads through one. A device in no call notices a block only at its next turn, within 20 s.
- No real firewall or proxy was tried, nor Windows or macOS, nor a carrier with thousands of connections.
