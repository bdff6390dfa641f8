# Liveness: a hub, or observers

Area: membership. Status: decided.

## The problem

Every member sent heartbeats to every other. A silent call of 60 sent 10,000 packets a second, over twice what a Wi-Fi
channel carries. Trouble made it worse: each silent member drew probes and a relay search from all 59, for ever.

## Options

| | Who beats to whom | How the rest learn |
| --- | --- | --- |
| Hub | each member to the leader | a roster, as often, by multicast where that works |
| Observers, as in Rapid | each member to its two neighbours in a ring | an observer tells all of a loss, and a member tells all of its own news |

Both cost two packets a member for each beat with no multicast. With it the hub costs one. Two observers is the cheapest
ring; Rapid uses ten. The observers are in `daa3716`, behind the constant `OBSERVERS`.

`lab sim`, seed 1, one run each, with all else the same. The rest of the radio work was unfinished, so both collapse on the busy
scenarios. Those rows compare only how badly.

| Scenario | Figure | Hub | Observers |
| --- | --- | --- | --- |
| `quiet_radio` | packets a second | 320 | 395 |
| | false evictions | 0 | 1 |
| | slowest drop, ms | 2,968 | 3,081 |
| | slowest on the air, ms | 1,129 | 965 |
| `shared_radio` | frames played | 15% | 10% |
| `radio_split`, a few commits earlier | packets a second | 1,557 | 16,404 |
| | frames played | 84% | 50% |
| | false evictions | 0 | 1 |

At the commit of the first rows, the hub played 64% of `radio_split`, and the observers' run did not end in four minutes.

We kept the hub. The observers' likely faults are in their design. A lost alert is never mended, where the next roster mends a lost one.
After a split the ring closes over one missing member at a time, and each step is told to all. And everybody needs each
member's camp and fitness, which a roster carries for nothing. They had far less tuning than the hub, so the gap is overstated.

The hub has costs. The witnesses of a drop in a large call repeat its word, so a member must find its own relay. A
cut-off member learns that it has no quorum after 1.3 to 1.5 s. And the leader's loss needs a stand-in.

## What went wrong

- **Promising only if the leader has been missed** stopped meaning anything, since a quiet leader is always unheard. A
  round of asking before the first phase would have cost a round trip. So the candidate needs one seconder, who probes in parallel.
- **The relay search was the amplifier.** A two-second burst lost packets, everybody looked for relays, and the search kept the channel
  full: 4,700 relayed packets a second, ten seconds later. It now shares a small allowance, and stops when the channel is crowded.
- **Ranking by a stale roster.** A new leader's first proposal filled the channel and hid it. To each member all the others
  seemed late, so fifteen took themselves for the best candidate within 10 ms, and the duel never ended: 3,350 packets a second in
  `quiet_radio`. A member without a fresh roster now ranks everybody, one that is adrift starts no ballot, and each stand-in is given longer.
- **A minority's leader handed over** to a member whose last beat still claimed a quorum. Members now share their hub's.
- **A beat of 500 ms** left `quiet_radio` at 275 packets a second before any view. Over 40 members it is 750 ms.
- **Heartbeats had hidden other work.** They made a lone leader's proof that a joiner hears it, told a member where it is
  seen from outside its NAT, and brought one end of a link onto the relay that the other had found. Each now asks for itself.

## Two who move together

Each waited a timeout before it looked for a relay to the other: a gap of 680 ms in `two_move_at_once`. The member who first sees
our new address can carry a challenge to whoever we have just stopped hearing. The gap is 220 to 240 ms over four seeds.
