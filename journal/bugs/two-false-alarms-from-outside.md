# The check from outside raised two false alarms, and one of its rules hid a real one

Area: testing. Status: fixed.

**Found by** [the check with real processes](../promise-check.md#alarms-that-broke-no-row), at `bc71fc4` and `c6e5d78`.

## A backlog

**How it showed.** A listener that had fallen a second behind played 81 and 86 frames of two newcomers in one report, where the judge
of secrecy allowed 66. Each can have spoken 89 since the view that seated all three.

**Cause.** The judge allowed 50 frames more, less those of the report before, and took a speaker with no earlier report to have had 50.
It never asked whether the listener had a seat in that earlier second. So it also allowed somebody who had just been reseated 50 frames
from before their seat.

**Fix.** The allowance is what was spoken under a seat in the second before, less what was played.

**Test.** The forgery `backlog_from_before_the_seat` has a new listener play five frames too many. Of 64 stored records the new judge
catches it in 14 and the old in one; a record needs a seat of the right age to bear it. On all 90 records of those two runs the new
judge objects to nothing.

**Wrong guess.** That the judge excused only a speaker who was seated throughout the span. These two were.

## A revoked tablet

**How it showed.** `tablet_in_a_split` demanded that a revoked tablet still hears both members of a cut-off side, and it heard one.

**Cause.** The claim was older than [the rule](../../docs/design/membership.md#who-is-shut-out) that it is sent no unicast. Whether it hears depends on
whether a speaker happens to use multicast.

**Fix.** The story still demands the warning. It now also demands that the two talk on, and that the tap sees no unicast audio from them to the tablet.

**Test.** The story, which must also catch one forged datagram.

**Cost.** None.
