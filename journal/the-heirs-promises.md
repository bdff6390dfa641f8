# What a promise carries back

Area: membership. Status: decided.

## The problem

A promise reports the step that its sender has accepted, and carried that step with its MLS commit: 5.7 kB in a call of 60. In `found/leader_cut_no_multicast` the promises to three rivals
were 860 kB in 0.8 s, and filled the radio. All were of a proposal that had been sent to everybody.

The rivals came because the first heir was slow. It was not yet the hub, so a queue that it remembered held it to a member's pace: twelve shards of 350 in 1.3 s.

## Options

| Option | Verdict |
| --- | --- |
| Leave the step out if it is the asker's own | The first mend. It does nothing for an heir, and needed a guess at when the asker has forgotten |
| Never send it, and let the asker fetch it from one member | A round trip more whenever the heir missed the proposal, which is when the leader died sending it |
| The request names the proposal that its sender holds | Chosen. Nine bytes, and no guess |

The name is eight bytes of the proposed view's hash. A promise whose step the asker does not hold is not counted, so a wrong name costs time only.
Whoever proposes now also has the hub's window.

Together, on eight seeds, the longest gap fell from 800 ms to 340. They were not measured apart.

An heir who lacks the proposal still needs it. On seed 108 of `radio/two_camps` it was at the other site, and 29 promises of 5.5 kB crossed 1 Mbit/s: a gap of 540 ms. So only a site's
three seniors now attach the commit for an heir abroad. That seed's gap became 180 ms, though other changes had rolled its dice too. On eight seeds of `dishes` the rule made no difference.

On one later seed, the 59 listeners then each asked all the others for a bridge, which was 2,200 packets in 200 ms. At a site of over 25 a round now asks eight.
A leader who is cut off as it proposes still takes the air for about 470 ms, since a radio tries each of its 350 shards four times.
