# Keeping the past from newcomers, and delay out of pipes

Area: secrecy. Status: decided.

## The problem

At `09203b5` a joiner heard sound from before its seat: Opus's copy of the frame before, its
look-ahead, and whatever waited on the way to the encoder. A gateway that was stopped for 2 s stayed
2 s behind for good, and a later joiner recorded 1.7 s from before it was launched. The keys were
right. The fault was that nothing knew when sound had been captured.

## The mark is a time, and is learnt by refusal

| Option | Verdict |
| --- | --- |
| Drop the copy, or wait some frames | The encoder's bytes still depend on old sound after 5 s |
| A counter that the peer publishes, and each source reads before it captures | Not built. No source can read it early enough: a sound card, a browser and a pipe all hand over sound that is already old. It would have to be turned into a time anyway, and needs an action and a table of calls |
| `speak` takes the earliest capture time that shaped the frame, and refuses with the mark | Chosen. An embedder cannot call it without saying how old its sound is, and the refusal says how to recover. It costs the one frame that is refused, which held old sound anyway |

The gate is in the peer and not in media, because only the peer knows that a microphone has moved to
a successor, whose seats are all new to it.

## Old sound still goes to the old listeners

At first a refused frame was dropped, and older sound was sent as silence. We took that for 10 to 20 ms
a join, from a sound card made of files. The true cost is the source's whole latency, and the lab cannot
see it, because synthetic frames have none. With real Opus, 60 ms in flight and seven joins a second,
141 of 400 blocks were silent.

| Option | Verdict |
| --- | --- |
| Pair keys and a second encoder | Not built. Handing a key to 59 listeners at each join is too much for a radio |
| Send nothing, and let listeners conceal | Not built. The words are still lost |
| Seal late frames under the key of the view that they were captured in | Chosen. Listeners keep that key for 3 s anyway, so nothing more is sent. One encoder is enough, since late frames all come before the fresh ones. The same test has no silent block |

With real processes on loopback, a steady tone from a pipe and five joins, one run each:

| Lumps of | An earlier listener's hole at each join, before | After |
| --- | --- | --- |
| 20 ms | 30 to 60 ms | None |
| 256 ms | 280 to 290 ms | None |
| 512 ms | 530 to 550 ms | None |

We guessed that the new encoder would have to be primed with the frame before. It did not: 28 restarts
left five weak stretches of 5 ms.

The old key is given up at once when anybody goes, because a capture time is only a lower bound: the
sound may be from after that. A join and a departure within a source's latency therefore still cost
the rest of it, which for lumps of over 500 ms is more than the time promise allows.

## The first word of bundled talk

A talk's first frame leaves alone, and the jitter buffer took its transit for that of all. With bundles
of three and four, one and two frames were made up just after it, and four were stretched. Waiting for
the second frame makes both none, and costs unbundled talk nothing, since it waited one frame anyway.

## How old is a pipe's sound?

Three rules were thought through and dropped.

- **When it was read.** Wrong by the length of any stall.
- **Counted back from the end of its lump.** Wrong for `sox`, which keeps part of a lump through a
  squelch's pause and writes it with the next transmission. It also makes a recording that is piped
  in count as a minute old, so that the peer's own join silences all of it.
- **When the pipe was last empty.** A long lump empties the pipe between two writes.

What holds is that no source captures faster than real time. So the clock runs on with the samples,
from the last block that was followed by no rush. A recording then counts as said when its turn
comes, with no rule of its own. The price: a lump that arrives after a pause in which somebody joined
cannot be told from sound that was held back, and loses as much as could have been.

## Which backlog is delay?

A cap on the queue chops up a source that writes in lumps, and a recording. Playing 0.05% fast, as the
first release did, takes over an hour to shed 2 s. The rule is CoDel's: the least that waited during a
second is delay, if the flow was steady. It serves both directions. On the way out, sound cannot be
taken back from the pipe, so what is left for a stalled reader is capped at 700 ms, which leaves time
to notice and shed it within 2 s.

## Measured

With real processes on loopback, one run each on a busy machine.

| Case | Result |
| --- | --- |
| A gateway stopped for 2 s, and a later joiner | Records 0 ms from before, where it had 1.7 s |
| A source's 2 s hiccup | Delay of 76 ms before, and 86 to 106 ms after |
| A reader that stalls for 3 s, then reads in real time | 62 to 71 ms before, and 93 to 102 ms a second after |
| A source 1% fast | Levels off at 103 to 123 ms |
| A 6 s tone through `sox` after a pause | All 6,000 ms, with no hole |
| A steady tone from a sound card made of files, through six joins | A hole of 10 to 20 ms at each. A real card has more in flight, and was not measured |

The two blocks of slack are why the delay settles 20 to 30 ms above where it began.
