# Three ways to be left outside a call that worked

Area: merging. Status: fixed.

**Found by** the fault search. The last two are among the seeds that the review of wide links had left unexplained.

| How it showed | Cause | Fix | Test in `found` |
| --- | --- | --- | --- |
| A member whom the leader reached only through others was dropped, and was not seated again when they came back | The leader had still heard it at the drop, so took it to be deaf, and waited for a link of its own | That holds only while the leader still hears it | `bridged_returner` |
| A closed call stayed frozen, and so did its successor | The successor's only record was a leaver's, which showed nobody the way, though it needed their signatures | A leaver with no quorum answers those whom its view seats | `only_a_leaver_holds_it` |
| Two of a successor stayed behind for ten minutes | The relative had declined their bar, and then took it from the third | Word that a member has got in ends the rest | `rebuffed_too_soon` |

**Cost.** A deaf member whom the leader has not heard for 5 s may be seated on another's word, and dropped again.

**What remains.** A call of one whose bar was declined rests for the ten minutes, even if the others then expel that device. A ticket from them ends the rest.
