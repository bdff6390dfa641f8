# Control filled a radio, and nobody saw the queue

Area: transport. Status: partly fixed.

**Found by** the fault search on radios and caps, and the review of large calls.

**How it showed.** Fourteen teams on a Wi-Fi with no multicast played 8% of their frames, and sixteen with slow multicast 5%.
A split, a restart or an expulsion on such a radio cost gaps of 1 to 5 s.

**Cause.** Control was paced only behind a queue that the stamps of camp mates showed. A device that had restarted, had
moved or got no multicast had no camp mates, and nothing showed a backhaul's queue. A small call sized its bundles by
its own packets alone, took a multicast to cost three unicasts on any radio, and sent a copy to each member outside its
camp. Each answer to a question went to every member.

**Fix.**

- Round trips, the answers to knocks and the waits of unicast media show a queue on any path. Behind it control is paced,
  resends wait, and the device knocks at its neighbours about three times a second, for all its calls together.
- For a minute after any sign of a queue, bundles hold three frames, or four if it was long, a multicast needs six listeners, and one copy goes to those outside the camp.
- Only the first answer to a question goes to everybody at once.

**Tests.** `teams_slow_multicast` and `radio_relay_search_split` in `found`, and those of `uplink/trips.rs`.

**Cost.** After a queue, or a route that has grown longer, frames wait up to 60 ms longer for a minute. Such a route also slows
control for up to 2.4 s, and stops searches for a relay for 0.7 s.

**Tried in vain.** The figures are failures in 120 runs of 40 scenarios that had failed, of which the code before had 80.

| Try | Result |
| --- | --- |
| The quickest round trip forgotten only slowly while packets are lost | 55. But on a longer, lossy route joins took 30 s |
| A pace that recovers only slowly after a queue | Fewer gaps behind a backhaul, but joins stalled, and some calls never formed |
| This queue in membership's timers too | 47 to 56, against 46 without |
| Giving bulk every second turn behind a queue | No change that could be measured |
| Downloads across a backhaul at 250 kbit/s | More gaps, and slower joins |
| Sending a bundle every 280 ms, however long the backlog seems | No help |

**Bugs of the fix.** Lasting jitter passed for a queue, so a cut was never bridged. A queue must now be three times the usual
excess. And a longer route stopped every answer to a knock, which cost a merge 3 s. Answers now heed only the other signs.
Full bundles after a wait in our own uplink overflowed a short queue there, and after a slightly longer route they delayed the
first word past a heal. Such a wait no longer counts, and a short queue leaves bundles at three frames.

The checks of streams that find a bridge early then brought the first overload of `teams_no_multicast` back, for 3 s. They now stop for a
minute after any sign of a queue. Marks and word of waits, which took a fifth of the air, stop once a queue has stood for 300 ms with no cap found.
Neither alone was enough, and a pace that slows as the queue stands was no help. Stopping at 200 ms mended all nine seeds, but gave `token_bucket` a gap of 540 ms.

**What is left.** The first overload of `teams_no_multicast` still costs a gap on 3 seeds of 16. The queue is seen a round trip after the burst that made it, which is too late for `backhaul_control` and
`radio_relay_search_move`. [The budget](tries-without-a-budget.md) has since replaced the rest between knocks.
