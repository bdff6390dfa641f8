# What a change costs on a radio, and why HaLow collapsed

Area: transport. Status: decided.

All figures are from `lab sim`. Liveness, caps and routes were being changed at the same time, so a step between two
rows is not always this work's alone.

## The problem

[`shared_radio`](collapse.md) offered 70% of the air, and collapsed at the first burst. `long_range` did not form.

The guess was downloads, and the plan was one multicast download for all entrants of a view. It was never built,
because a better count said otherwise. A temporary patch labelled each datagram by its content, charged it the radio's true
price, and noted the state of both ends: cut, dead, entering or settled. It ran on a radio ten times too fast to queue.

| Where the air went, in 14 s | % of the real radio |
| --- | --- |
| Packets to or from somebody out of reach, at four times the price | 15 |
| Downloads | 10 |
| Challenges, echoes and acknowledgements | 9 |
| Voice | 8 |
| Votes and testimony | 8 |
| Proposals and certificates | 7 |
| Relay searches | 4 |

A view has 1.3 entrants on average, so sharing their download would have saved almost nothing, and multicast is four times slower.

## Less for each change

| Change | Air | On the air p99, ms |
| --- | --- | --- |
| Before | 70 | 43,000 and more |
| An entrant gets no commit, and a deflated tree (17.5 packets became 8). One who hears nobody sends a trickle. A lone returner does not greet all the dropped | 55 | 487, and a collapse on the other seed |
| The stampedes below | 52 to 56 | 506 to 743 |
| The slow returns below | 49 to 57 | 343 to 431 |
| The same, for the whole 60 s | 57 to 59 | 405 to 701 |
| Only a quorum and a margin vote (7.2% became 5.3). Newcomers are greeted by multicast. Fewer spares. Leaves wait 210 ms for a join. A late talker is not said to talk | 49 | 371 to 410 |

The first four rows are of runs cut to 14 s, which flatter: few have died yet.

The step names its keying by a hash of the commit's hash and the Welcome, so an entrant can check its Welcome
without the commit. Half of a leaf repeats its seat. A codec of our own for leaves would have tied us to the library's encoding, where
deflate with the list as its dictionary is one call, and only gets worse if that encoding changes.

Spare voters could instead have voted after a delay. That needs a timer, and a narrower margin would then have cost a round trip
in one view of twelve. With a margin of 30% the proposer's ordinary repeat is the fallback.

### Stampedes

A channel at 55% still collapsed whenever one late packet became sixty.

- The leader paced its certificate because the radio was crowded, and its bulletin, which was not paced, overtook it. All 45 then
  fetched the view and its commit, 450 long packets. Multicast now waits only for a cap, and one who lacks only a certificate gets only that.
- A talker that waited for a key found that it had stopped, and said so to each listener by unicast.
- One outage of a talker made every listener report that it could not follow.
- A repeated bundle held a frame under an older key, and every listener asked for that key.
- A talker that was cut off was still said to talk, so every listener searched for a relay to it.

### Slow returns

The slowest percent were nearly all heals and restarts, and each had a cause of its own.

- A returner asked whichever talker it overheard. That is often a newcomer with no history, whose guess cost 14 packets
  and the returner's key. It now asks the leader, and an answer says when its sender cannot help.
- A sponsor who had not yet seen the drop passed nothing on, and was trusted for 400 ms.
- A download of over 32 fragments had no parity.
- An answer to a knock outside the turns was timed from an older knock. The round trip then seemed to be up to 2 s, and so
  did every retry. This was one wait of 3.4 s in `camp`, and may have been the unexplained ones in small calls.
- Any sign of a queue rationed answers to one in 300 ms, which dropped the knock that follows news of a drop.

## HaLow

At 500 packets a second one entrant could fill the radio by itself: five doors every 90 ms, each drawing an answer, a challenge
and a request. Pacing entrants had been tried and had failed, and the trace showed why. The signal was missing in three places.

| | `long_range`, seeds 1 to 4 |
| --- | --- |
| Before | Two collapse for good, one does not form, and all break `progress` |
| A queue is taken to be longer the longer it stands. Entrants read it from a clear byte. Answers are sent behind a queue too | No collapse. Two form too slowly |
| The hub reads it from beats | No better |
| The hub gets four times the others' share. Resends wait for the queue. No handover for a cap that is the radio's | One forms too slowly. 43 to 47% of the air, from 50 |
| A new link takes its first datagram to have met the known queue | Six seeds of six keep every promise, and three meet every bound |

A radio's queue is 200 ms whether it is offered 110% or 1,000%, so a wait that is proportional to it cannot be right for both.
Letting the estimate grow changed one function, and every retry that already looked at it became a back-off.

The last row took longest to see. The queue is the least wait of several senders, and a sender's wait is measured against its
quickest datagram. While a call forms, most links are opened behind the queue. Each of those reads zero for ever, and hides it.

Dropping answers behind a queue had seemed thrifty. But the answer is what stops the knocks.

## Not done

- `camp` takes about 50% of the air, against 45. Voice and its repairs are half of that. Four frames to a packet would save about three points,
  at 20 ms more for every small call.
- One who was away for ten views downloads ten commits, where a new seat would be a quarter of the bytes. It would also be 100 ms slower.
- Somebody who hangs up and joins again downloads the whole list, though it had most of it a moment ago. That is about 1% of the air.

## Three seeds were too few

Three seeds of `shared_radio` met every bound, and we said that it was met. Of forty, 21 did. The air's median is 49.8% against
a bound of 50, so that bound is a toss of a coin, and 13 seeds miss the 500 ms.

Seed 5 broke promise 5, with a gap of 2.8 s. We guessed at a burst of arrivals, but 16 came in those two seconds and other
stretches had 21. A talker had been suspended for 1.4 s. It woke to late bundles, and then could open nothing until it had
caught up. That looked like a full radio, so it set a limit of two and held itself back.

It heard everybody again 150 ms later, and none of them had a limit. But the code could not tell "they agree on no limit" from
"nobody has said", and fell back on its own, which rose by one every 1.6 s. Those who arrived meanwhile waited to hear it.

With the two told apart, seed 5 keeps every promise, and is on the air in 675 ms at p99, from 2,602. Sixty-two other runs, on
radios and capped links, gave the same figures as before. The waking talker still gets a busy tone, for the second that any hold lasts.
