# A dropped member heard a seated speaker without limit

Area: secrecy. Status: fixed.

**Found by** the check from outside.

**How it showed.** Of five real processes, d and e were cut off and dropped. For a moment d reached the rest and was
seated again. Then the cut came back. e played all 950 frames that d spoke in the next 19 s, though d's view did not list e.

**Cause.** A member that was back went on talking to its companions under a drawn key for 10 s, and that clock stopped
while it had no quorum. The key was not the view's, so the checker, which tried keys against each frame's own view, saw nothing.

**Fix.** A speaker that the newest view seats sends companions nothing: no frame, no repair and no key. It still listens to them.
Frames that it spoke with a seat are not sealed again for older companions if it then loses that seat, and *Heard by*
does not count companions.

**Tests.** `media`, `companions::`. Seven fail without the fix.

**Cost.** After a heal, one who is still dropped misses those who already have their seats, until it has its own. Without a quorum that lasts
until the heal or a regroup. The checker excuses `time` for just that: while the speaker's newest view seats the speaker
and omits the listener. The gap still counts in `gap_ms`. The older excuse, which also covered a dropped *speaker*, is gone.
