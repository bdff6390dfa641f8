# A way that goes silent

Area: transport. Status: decided.

## The problem

With real processes in namespaces, 0.7.0 stayed off the air until it was restarted when a phone or a VPN took the default route. After a router's restart
not even that helped. Three things were each learnt once and kept: the source address toward a peer, the port, and a neighbour's best subnet.
The simulator cannot see any of them. A carrier came back after up to 17 s, and never carried its own LAN.

All figures are from debug builds, on a machine with four to eight times more work than cores. Links had no delay or loss. "Never" means not in the 12 s that a story waits.

## The rule

The peer says who does not answer (`Peer::unanswered`, which only reads). The host hails those by other ways, and keeps one that answers (`host/ways`).

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who notices? | The peer | The socket, by "nothing heard". When a VPN comes up the old way goes on bringing packets, so a trial of that took 9.6 s. And much traffic expects no reply. Watching routes misses a dead router |
| What tries a way? | A hail of 60 bytes with a random value | Taking turns with real packets costs nothing, but divides every retry by the number of ways. Copying them multiplies packets, and the far end sees a move at each try |
| How is another source used? | A spare socket, bound to the interface, which a thread of its own reads | `IP_PKTINFO` is only in Linux's host. One plain socket serves both hosts, and a new port too |
| One way for all, or one each? | One for each address. The last winner is tried first | One for the device: a site's members still hear each other while each one's flow to the carrier is dead |
| A neighbour's other address | Hailed when the first is silent, and then given to the peer as one more hint | Listing all doubles the knocks on every LAN with IPv6. Rewriting addresses in the host would let a copied packet pass for one from the proven address |
| When is a way left? | The rival answers twice, and between those the way in use answers none of three | At the first reply: the end of every outage would move the port |

Only the chosen column was built, apart from the first trial. A spare port is used for tries for 2 s at most, since one that was tried while a router started is as dead as the first.
The peer's own port is tried again after 4, 8 and up to 64 s: a try keeps a dead flow alive for 30 s.

## What each part gains

| Story | 0.7.0 | Now, ms | The part that does it |
| --- | --- | --- | --- |
| A phone replaces a dead uplink | Never | 190 to 1,080; once 3,870, not traced | Releasing the source |
| Only the route moves | Never, in trials of over a minute | 470 to 1,050 | The same, and receipts |
| The uplink that has the route fails | Never | 1,140 to 1,470 | A spare on the other interface |
| A router drops the old port | Never | 880 to 1,740 | A new port |
| A VPN takes the route to the LAN | Never | 710 to 1,000; portable 870 to 2,890 | A spare on the LAN's interface |
| Only link-local passes | Never | 250 to 1,430 | The other addresses |
| A phone takes a carrier's route | Never | 0 | Tying the source |
| A phone takes the route of the only member in the open | Never, in a build without the tie | 860 | The same |

| Cost | Hails a second |
| --- | --- |
| A sound call | 0, with no socket, thread or wake. Its links are looked over every 150 ms, in a wake that comes anyway |
| Alone on a channel, beside devices in other calls | One a minute for each |
| Out of range, one address | 0.8 to 1.2, among 69 packets of a talker. 0.7.0 sent 62 |
| Out of range, four addresses, 60 members | 8 at most, by the rule's own test |

## Wrong guesses

- **A link that fails has a doubt.** A hub only answers, and so never misses a reply: 8,671 ms when its own packets went astray. The member's pulses say that it hears nothing, and that now counts: 988 ms.
- **A carrier that is heard works.** Others' parcels kept a deaf session alive until they dropped us: 2,523 ms. It is now asked for a receipt every 150 ms even so: 1,328 ms. Rounds of 150 ms in place of 250, and a shorter silence, made that 830.
- **A spare port can always stand in.** Not for one in the open: its clients' NATs let in only the address and port that they know. So Linux's host can tie the source to its interface. A carrier waits for nobody and would never notice, so it always does.
- **The interface of `IPV6_PKTINFO` is an order.** By our reading of the kernel, beside a source it is only a hint. The source is now left out, and the tie made only if the kernel picks the same one. The story passed at first, in 3 s,
  for a false reason: a host with no link-local address cannot find its new router, and the kernel fell back by itself.
- **An answer vouches for 2 s.** So a second failure within that time waited. And going back to the own port left a carrier's session at the old address for 2 s. The random check found both.

## Carriers

| 2,000 clients, simulated | Knocks every 0.8 s | Hails every 0.8 s, and a knock at the reply |
| --- | --- | --- |
| Sent toward a carrier that is off | 10.7 Mbit/s | 1.3 Mbit/s |
| Carried again after 1, 2, 3 and 4 s | 1,072, 1,491, 1,819, 2,000 | 1,114, 1,779, 2,000 |
| Its first second, in and out | 11.7 and 3.8 Mbit/s | 12.4 and 4.9 Mbit/s |
| Its work in all, on the busy machine | 2.0 s | 2.3 s |
| Idle | 100 packets a second each way | The same |

Hails were kept: a knock has 500 bytes, and thirty devices would spend 150 kbit/s of one thin uplink on a dead carrier. A carrier now answers 4,000 hails a second, where others answer 50.
The simulation does not hold the carrier up for its work, and its clients are in no call. With six in a call, all hear all 440 to 1,300 ms after outages of 5 to 65 s.
Run `cargo test --test ringing whole_region -- --ignored --nocapture`.

A carrier marks its announcement, so its LAN asks it. Asking every neighbour would be a knock for each pair. A device can then know one carrier by two addresses, and a carrier keeps one session
for each device, so the two would end each other's without end. The second now stands by until the first fails.

## The random check

`checks/networks wandering --seed N` plays eight changes. CI plays one seed.

Everybody was back after every change. "Over" counts those that took over 2 s and needed no new port. No new port took over 2,380 ms.

| Host | Seeds | Changes | Over | Worst, ms |
| --- | --- | --- | --- | --- |
| Linux, while an answer still vouched for 2 s | 101 to 300 | 1,600 | 11 | 2,943 |
| Portable, likewise | 401 to 440 | 320 | 10 | 3,340 |
| Linux | 1001 to 1200 | 1,600 | 2 | 2,903 |
| Portable | 2001 to 2040 | 320 | 2 | 2,405 |

In the worst on Linux the way was back after 2 s, and the seat a second later. On the portable host one in ten moved routes takes nearly 2 s, which is not traced.

### The one alarm

Seed 174: a listener played 93 frames of one speaker in a second that allowed 53. Its way out was dead for 2.5 s while packets still came in. A view that seated it was made meanwhile, and 1.4 s later one that did not.
It installed the first 0.8 s before that report, and packets wait 2 s for their key, so up to 68 frames of that view were due. That is from reading: the record has no frame numbers.
The judge allowed for such a backlog, but not during a split. [That was changed](changed-tests.md#a-backlog-behind-a-one-way-cut).

## Smaller things

- Multicast DNS kept two records of each peer that said no goodbye for 75 minutes, and walks all at each wake. All now last 2 minutes. The soak was not run again.
- `doctor` asked from a port of its own. It now tells what the running peer finds, and fails if no carrier answers.
- At first any remembered introducer that was silent counted as a lost carrier. So a teammate whose address had once been typed turned every channel amber by going home. The home now remembers which carried.

## Still read once, or not mended

- On the portable host only a carrier ties its source: see [TCP](over-tcp.md#beside-it).
- Whoever is dropped just before its way returns can wait another second for a seat.
- A device that is in no call learns of its carrier's restart only at its next turn, within 20 s.
- A handset is given its laptop's address as it starts. After a move it relies on multicast DNS. If the announcement of the laptop's name cannot start, it is not tried again.
- A site's label comes from the best interface that has a router, and not from the one in use.
- A tie is kept for as long as it works, even if a slow VPN starts to work later.
- Windows and macOS were not run.
