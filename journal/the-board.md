# Every team on one board

Area: messages. Status: decided.

## The problem

A dispatcher could watch 16 of 309 channels, and was a voter in each. Three such seats froze a team of three when its uplink died.

## The design

A *watch* is [an order](orders.md) with a key in the place of words. So it needs no spreading or routes of its own. The member who gathers a call's answers signs a summary, and seals it for that key.

A summary is about 200 bytes. For 1,500 calls, one every 3 s would be 800 kbit/s, and at 100 kbit/s each would be 24 s apart. So it is sent when it changes, and otherwise a *beat* of ten bytes says that it holds.
A signature would make a beat seven times as long, so it has none. A member with altered code who passes beats on can therefore keep a lost team green.

Each holder adds the time for which it has kept a post, so ages need no common clock. After three missed beats a team is silent.

## Figures

Real processes of a development build on a busy machine, with no delay or loss: eight teams of three, a carrier, and a post with no seat.

| Until the board shows it | s |
| --- | --- |
| All teams, at the first look | 3.1 |
| A site of three teams is cut off (goal: 10) | 7.0, 8.8, 8.0 |
| It is back | 4.0, 1.1, 7.0 |
| A member is killed | 4.8, 4.8, 4.4 |
| The carrier is back | 4.0 |

Prometheus, from conda-forge, scraped that post each second. It took the types, and its sums agreed with the board before and during a cut. That was by hand.

A unit test passes 1,500 posts of 200 bytes over one hop, with no loss. That takes 81 kbit/s at most while the board fills, which is 54 s, and 50 kbit/s after. No row is older than 3.2 s.
**The lab plays no watch,** so nothing has measured 1,500 real calls, or the board on lossy links.

## Wrong guesses

- Of two summaries of one call, the row showed that with more people. When the poster itself was killed, the row was amber and said "3 of 3 present" until its last word had aged.

## Left

[Beats have since been proved.](finishing-orders.md#beats-are-proved)

- The links and the release are the poster's alone.
- A watcher does not check that a poster is on that channel.
- The limit on the rate is for each way to the post. With several carriers they add up.
