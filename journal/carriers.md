# A carrier is one more address

Area: networks. Status: decided.

## The problem

Two sites behind NATs that cannot be punched, as with two satellite dishes, each opened the channel and stayed in a call of their own. Both showed "On the air".
An introducer in the open heard both and could pass nothing, since only a member relays, and a member needs a seat and gets the key.

## Options

| Option | |
| --- | --- |
| Seat the introducer, and let it relay | It would hear everything, and vote. Rings and knocks come before any seat |
| A TURN server | A server, with accounts of its own. The cards already say who may use it |
| The carrier as a kind of `Path` in each link | Knocks, rings, tickets and views all hold addresses, so each would need the new kind. A change of carrier would be a search on every link at once |
| Always send through two carriers | No gap at all when one dies, for twice the bytes on the dish, which is the scarce link |
| Punch holes below the links, as Tailscale's `magicsock` does | A second copy of what links already do to leave a relay |
| **An alias: an address that no network routes, the same at every carrier** | Chosen. `Peer::dispatch` wraps what goes to one, and nothing above it knows |

Only the last was built. The alias is in `100::/64`, which routers discard, and is derived from the organisation's secret and the device, so members need not tell each other.

The choice of carrier is made below the links, for a whole device. A used carrier that is silent for 60 ms is asked for a receipt, and has failed after three.
Both ends take the lowest address, and follow the other end's choice after 1 or 2 s. With equal patience they would only change places.

## What it gives

| | Virtual clock, 30 ms a hop, 1% loss, 8 seeds | Real processes and NATs, one run |
| --- | --- | --- |
| Two sites in one call | under 10 s | 2.1 s |
| The longest gap when the carrier in use is killed | 400 ms at most | 239 ms |
| When a punched path closes again | 500 ms at most | |
| With no carrier, until all are told | under 30 s | 15 s |

The first column is what `crates/node/tests/ringing/carriers.rs` asserts. The second is `checks/networks carriers no_carrier`. No throughput of a carrier was measured,
and the fault search draws no carriers.

## Wrong guesses

- **That an alias needs nothing of the links.** Everything connected, and two on one LAN then talked through the carrier for good: a view names each member by the address
  at which the proposer saw it, and a proven address is never questioned. The check from outside found such a pair in 5 runs of 6, and a gap of 859 ms between them when the carriers went.
  A carried link now punches as a relayed one does, and a carrier's echo does not replace a direct path that works.
- **That the last candidate would be tried in time.** When a punched path closed, the alias was tried only once the link was failing: a gap of 1,000 ms.
  Each round of the search for a bridge now races the carrier against the route, and so does whoever is challenged through a carrier by a peer whose route is failing.
- **That any challenge through a carrier should start that race.** Each end's race then started the other's, and at 1% loss some pair of one site was on the carrier
  about once a second, for 60 ms. Only a route that is failing now gives way: that happened once in 16 runs of 8 s.
- **That one sighting shows two calls.** A member who has just died, or a newcomer, looks the same to an introducer. It takes two, 4 s apart.
