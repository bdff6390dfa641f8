# A speaker that lost its seat went back to those who were dropped before it

Area: secrecy. Status: fixed.

**Found by** the check from outside, for half a second, and set aside as a limit. A tester (a model) then showed it for all of a run's 20 s.

**How it showed.** Xan is dropped, in a view that Sue installs. Sue is then dropped too, and can get no new seat. Xan hears her again.

**Cause.** A device with no seat talked to every companion, under the last view that each had shared with it. That was meant for a minority that is dropped over several views.

**Fix.** A device never talks under a view older than the last that it has sat in. A view that it passes through in the instant in which it catches up does not count.
The lab's checker demands the same, and no longer demands the frames that this forbids.

| Other rule | Why not |
| --- | --- |
| No view older than the last that seated it | A side that is dropped in two views learns of both at once. Its second half would fall silent to the first, though they were dropped together |
| No view older than the last whose key it had, or in which it spoke | An earlier try. A silent member who lacked the key had still been shown that list |

**Test.** `a_speaker_that_loses_its_seat_does_not_go_back_to_one_who_was_dropped_before`, in `crates/media/tests`.

**Cost.** Such a listener goes on missing that speaker until both have seats, as it did while the speaker had one.

## The view that it only caught up through

That exception was a leak of the same kind. The speaker saves and reports such a view, so its person is shown a list without the listener. One recorded round with real processes had 97 such frames.
It is gone, with the clock that told the two cases apart: nobody hears a speaker whom the last view that seated it omits. `nor_if_it_only_catches_up_through_the_view_that_parts_them` demands the reverse of the test that it replaces.

**Not taken.** To leave that view unreported. The frames would be the same, and only the evidence gone.

**Cost.** Of a side that is dropped in two views, the second half falls silent to the first once it learns of both, until the first has seats again. At a heal that is the time of a return. After a brief contact it lasts until the heal or a Regroup.
