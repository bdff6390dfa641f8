# A device that the speaker knew to be barred or revoked still heard it

Area: secrecy. Status: fixed.

**Found by** the reviews of secrecy and of endurance.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two were dropped together, and one knew the other to be barred or revoked. It heard on as a companion, and could raise the urgent alarm | Media knew only the view's own bars, and the microphone looked only at the view's seats | Before each frame media is told whom `Membership::shuts_out` names. They get no frame, repair or key. Their frames and alarms count only while they have a seat in the person's own call |
| A revoked member of a call of two, or of a frozen call, heard everything | A notice only raised a warning | The same. The warning stays, since multicast and members without the notice still reach it |
| A device with an empty disk was shown a view with a bar, got no seat, and later opened the channel without that bar. The search found one such call in which the expelled person heard 4,467 frames | Bars were kept only from views that came with a record | They are kept from every view that the device believes |
| A member had voted to expel somebody, never learned the result, and followed a regroup that seated the subject | The doubt stayed with the old call | It becomes a lasting bar when the person moves on or hangs up. The people's majority is in the vote |

**Tests.** `traps`: `a_revoked_companion_hears_nothing_…`, `a_revoked_member_that_cannot_be_put_out_…`, `whoever_has_voted_to_expel_a_member_is_not_heard_…`.
`channels`: `whoever_remembers_a_bar_stays_silent_…`, `whoever_has_only_been_shown_a_bar_…`. The checker no longer excuses a bar that was only shown.

**A wrong guess.** Shown bars were left out on purpose, so that a stranger's word could make no lasting bar. But whoever can show a newcomer
a false view can also seat it there, and that bar was always kept. Either way it is one device's opinion, which the people's no lifts.

**Turned down.** Closing the microphone, or giving up multicast, for a revoked member. A healthy call expels it within a second, and
either would break the promise of time for everybody else meanwhile.
