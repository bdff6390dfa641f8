# The first 200 ms of a cap

Area: transport. Status: decided.

## The problem

`found/deep_queue_12` caps a talker at 280 kbit/s in mid-sentence, with a queue of a second. The cap is found about 230 ms later, and all that was sent
until then must drain. The talk alone leaves a gap of about 280 ms, so there are 8 kB to spare. With the one search for [bridges](bridges.md), seven seeds of eight broke promise 5.

A trace of the talker's packets showed why. All eleven listeners missed a bundle, and each asked the others for a bridge. Those had just been served by the
queue, so they offered. For each offer the talker sent a copy through the bridge, and its last nine frames twice: 20 kB in 100 ms.

## What was tried

Each row adds to those that were kept. Other changes rolled the dice between the groups.

| Step | Seeds that keep promise 5 | Kept |
| --- | --- | --- |
| The last release | 29 of 32 | |
| Before | 1 of 8 | |
| No offer from a member whose own copy came 30 ms late | 1 of 8 | No. It spared the offers that a small call asks for blindly, which were all of them |
| Once three have complained directly, no offer is taken from one of those | 3 of 8 | No. The first in each burst has nothing to complain of |
| Nor from anybody, for 280 ms | 6 of 8 | |
| The same for 210 ms, counting every complaint from the first | 28 of 32 | Yes |
| No repairs then either, and marks go on behind the queue | 35 of 40 | Yes |
| No bundles either, once listeners also tell of waits | not counted | No. A route that grows longer draws the same signs, and lost frames |
| *After a change that lets two offers by one bridge mean a parting* | 4 of 8 | |
| No offer is taken for a listener who itself complained within a round trip | **31 of 32** | Yes |

The last cause had nothing to do with the cap. At 1% loss, one lost packet drew six offers, and two within 280 ms passed for a parting, with a copy
for every listener. That happens in a healthy call too, and here it came just before the cap. A pair that is cut one way loses a round of the search for this.

## A cap that is never found

In `found/cap_not_found`, five on 180 kbit/s restart and talk. The first guess was that no marks were sent, since a queue that round trips show stops them. But the
samples showed fourteen answers, of which thirteen were to the first mark of a burst. The queue held 4.5 kB and was full, so every last mark was dropped, and no burst gave a spacing.

| On 40 seeds | Keep promise 5 | Longest gap, ms |
| --- | --- | --- |
| Before | 37 | 620 |
| A talker on no shared radio goes on sending marks | 35 | 620 |
| Three bursts that pass only their heads show a cap, of half what is sent | 39 | 500 |
| Both, and no repairs after many complaints | **40** | 300 |

The guess counts as hearsay, so it holds nobody back. The marks alone gain nothing here. They are kept for a talker who takes over behind a
deep queue, whose gap was 1,760 ms on one seed of 40 without them. The worst of the 40 was then 720 ms.

Before all this, the talker took every link for a bad one, by the loss and delay of its own queue, and sent each bundle twice. Stopping that cut one seed's gap from 1,720 ms to 620.
