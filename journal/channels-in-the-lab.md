# Channels and former members in the lab

Area: testing. Status: decided.

## The problem

Two things flattered every figure. `on_air_ms` leaves out time without a majority, which is where teams
of four live. And 200,000 seeds had found no fork and no leak, while a few lines by hand gave both,
because nobody in the search was hostile or had a card.

## Time spent unheard

`scenarios/teams_adrift.toml`, seed 1, with the protocol of `09203b5`. Times are in ms.

| | `on_air_ms` p99 | `mute_ms` count | p50 | p99 | max | `mute_percent` |
| --- | --- | --- | --- | --- | --- | --- |
| Simulator | 490 | 429 | 180 | 105,300 | 105,300 | 14.22 |
| 84 real processes | 512 | 431 | 180 | 105,320 | 105,320 | 14.23 |
| The bounds | | | 1,000 | 3,000 | 5,000 | 3 |

Every promise held in both. In the simulator the relieved team is mute from the relief's arrival to the
end, the walkers for 30 s until the heal, and the drifting teams for 27 s at p99. Closings, seat keys and
lasting bars left it at 14.18%: none of them lets anybody talk without a majority.

A frame on its way when a pair is parted counts only if it continues a run. Cutting the last deadline
off every stretch, as `gap_ms` does, would shorten just the runs that end in a fault.

## Who forges

| Option | Verdict |
| --- | --- |
| A switch that makes a real peer lie | It puts attack code in the paths that are to be audited |
| The lab builds messages itself | Every message type would have to be public, and it would not use what is really on a disk |
| **A `Forger` that wraps a restored call** | No peer reaches it, and a secret that came to be saved would be in its hands at once |

Only the last was built. The thief has its own address and ignores splits, so the peer itself goes on as
the scenario says. It gets a disk only once a view has removed that peer.

Wrong guesses, each found by checking which lie had caused each failure:

- The first forger proposed in round 0, and all 30 of its forks came from views taken on trust. A cut-off
  peer starts a ballot of its own within 300 ms, and that outbids round 0. With a first phase of its own
  it forked by vote too. Under seat keys a thief gets no promises, so some laggards now sleep instead.
- The lure of a member who does not know of the bar was never found in 1,633 seeds. To expel behind a
  laggard's back takes five members, and calls of five took turns, so the laggard was seldom talking.
- The search kept a seed's first violation, and progress is checked before secrecy. So a stall could
  hide a leak. It now counts every promise.

## What it finds in the first release

Seeds 0 to 1,999 with up to 10 peers, which is 1,633, on `09203b5` with these additions to the lab and a
forger for that release's votes. A seed can be in several rows.

| Fault | Seeds |
| --- | --- |
| A fork, in which a false view was taken on trust | 57 |
| A fork by a leaver's device key and a laggard's vote alone | 17 |
| Talking to somebody whom the speaker knew to be barred | 14 |
| A call opened without a bar that its founder knew | 9 |
| Moved to a barred member's call, with no majority and no press | 3 |

With seat keys, chains and lasting bars, 1,321 other seeds had no fork. Four broke the rules on bars:

| Cause | Outcome |
| --- | --- |
| A bar seen only in a call that the peer was trying or had retired from was not kept | Fixed |
| A device with no record was taken to know a bar | The checker was wrong: it has only a stranger's word |
| Twice, in a call with tickets, a bar from one relative did not hold in another | Open: only channels have lasting bars |

Of 1,595 further seeds, none forked and one (11190) broke a bar: a closing of a stale relative seated
somebody whom a signer knew to be barred. That is the open cause again. In three (10620, 11495, 11673) a
member stalls with the thief and not without it, which has not been traced. Seeds change with the protocol.

## Stalls on channels

With no tickets to hand over, 7 of 313 seeds stalled though a quorum was present. A wiped device ignored
a call in which nobody was on the air, and one that hung up and came back searched for the call that it
still held. With both mended, 4 of 822 failed on a channel, by time or progress. The stalls that were
traced after that are peers for whom nobody has a chain. They need a ticket, or a side call.
