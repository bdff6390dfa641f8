# What the voice layer sends at a heal

Area: speed. Status: decided.

Most of what media sent besides voice at a heal asked for something that could not be had, or that the speaker could have said unasked. Each cause is deleted, and nothing is only sent later.

## The problem

When seven of 50 returned, hellos, reports, repairs and keys came to about 1,500 datagrams, and in the 33/27 heal to 7,500. The floor for all control together is 300 and 1,000.
A timeline of every datagram, sorted by the sides of its two ends, showed why.

| Sent | Why | Now |
| --- | --- | --- |
| A key asked for and handed, for each pair of returners, and up to three times | A dropped speaker draws a key for its companions, and a new one at each certificate. It could wrap that only under their last common view's key, which they never had | It is wrapped under the last key that they did have, and rides on the first two bundles |
| A hello and its answer, for each such pair | No presence is kept without a seat | What presence last said holds for 1 s, of those who are out too |
| A hello to each of the majority, at 0, 80, 160 ms of a talk | All who were out of touch were asked at once | The long silent are asked in turn, three and then one in 80 ms at most. One answer has all asked |
| A report and a repair for each new pair | The frame before a stream's first looked lost. It was from before the seat, and **the repair could not be opened** | No hole is seen there, and no frame is sent again to one who was not seated for it |
| Up to four reports, and a search, from each who was still out | A speaker that had its seat again fell silent to them without a word | It says that it has stopped |
| A report and a repair from most listeners, at the end of **every talk** | Word of the stop left 45 ms after the last frame. The next bundle was overdue after 34 | If a bundle is due, the word waits only 3 ms longer than the speaker's own frames have lately been late |
| A key from every talker, for a returner whose Welcome was 50 ms behind the first frames | Whoever was over three views behind asked at once | One who is out or cut off waits 120 ms. A device that lags waits up to twice as long |
| A short bundle to everybody at each proposal | Any news of keys flushed the frames while there was a companion | Only the view that gives a seat back does |

## Figures

Simulated with `--computing 1`, in the 2 s after the heal, less steady talk. One run each.

| | 7 of 50 return: before; after | 33/27: before; after |
| --- | --- | --- |
| Hellos | 586; 12 | 804 in all; 121 |
| Reports | 442; 59 | 3,526; 868 |
| Repairs | 406; 82 | 2,728; 1,795 |
| Keys asked for and handed | 131; 0 | 1,444; 272 |

The 33/27 heal has 2.7 times the streams of the split, whose 1% of loss explains about 700 of the reports and repairs that remain. The other repairs follow a link that takes a relay on a guess.
In steady talk by turns the prompt word of a stop alone took reports from 748 to 555 in 2 s in a hundred crews, and from 389 to 236 in four calls of 50.

## Why the wrapped key is safe

A wrapping key takes the pair's secret and a view's. The first keeps it from everybody else. The second is there only so that a link's secret, stolen later, opens nothing, and any key that is erased within 3 s does that.
The drawn key still names the last common view, and still goes only to those for whom a frame was sealed under it. [An earlier trial](voice-and-the-vote.md#the-heal-traced) had the companions *talk under* the older view, which broke `secrecy`.

## What failed, and wrong guesses

- **The key in a datagram of its own,** just ahead of the first bundle. Jitter let the bundle overtake it for seven listeners of eleven, who then asked. It rides for members too, where each gets a packet of its own.
- **One reply for a whole train of timing probes** was not built: the spacing of the replies is how jitter is measured.
- I expected the stalls to come from speakers who were busy with views. In the simulator nearly all were the ends of talks.

## Costs

- A companion that dies just as the side is dropped is sent to, and counted in *Heard by*, for up to 1 s. A member who dies is counted for longer.
- A talk that begins just after a short split has healed, before presence shows it, reaches most of the far side a round trip later.
- The first time that a frame is over 3 ms later than any lately, each listener is told of a stop that is none. That costs a datagram each, and no sound.
- A first bundle that is lost to somebody just seated is not sent again.

[A later entry](a-late-device-sends-less.md) has what starved devices send. The tests are in `crates/media/tests/media/chatter.rs`.
Against the parent, no run of 200 fresh seeds failed with either build, and 3 of 300 on wide links with each.
