# A silent member behind a one-way cut was dropped

Area: transport. Status: partly fixed.

**Found by** the fault search, on seed 1000002018731.

**How it showed.** Two members heard everybody, but only one member heard them. One of the two was dropped 1.6 s after the cut, though that member could relay.
In a silent call of eight, 14 seeds of 100 broke promise 5 at 5 ms each way, and 33 at 70 ms.

**Cause.** The hub's search made everybody offer to be a bridge, as a blind guess. The lost member tried one offer in 35 ms, which was the first of each round.
That nearly always came from somebody who did not hear it either. A talker already gave each offer a turn.

**Fix.** If offers keep coming for longer than a reply takes, while the peer is still heard and no relay is proven, each is tried. That is for up to 12 links with room.
On 60 seeds, the failures went from 11 to none at 5 ms, and from 24 to 6 at 70 ms.

**Test.** `a_silent_member_behind_a_one_way_cut_is_not_dropped` in `found`. Without the fix, `muster lab sim` fails its scenario on 9 of its 40 seeds.

**Wrong guess.** That the member had taken a dead relay, or doubted its link. Seven variants that rested on either changed next to nothing.

**Not taken.** Trying every offer from the first round left 1 failure of 60 at 70 ms. But it also changed runs with a plain cut or a lost packet, and three scenarios of `found` then failed. Those failures were not traced.

**On the search.** With a trial build of this fix and [the next](stand-in-took-back-the-hubs-word.md), 6 of 1,000 seeds from 1000003000000 failed, against 8 without. That is within chance, and no seed failed anew.

**Cost.** Up to eleven small challenges in a round.

**What remains.** On slow links the second round can come too late (`nor_on_slow_links`, marked). Larger calls and radios still try one offer in a round.
