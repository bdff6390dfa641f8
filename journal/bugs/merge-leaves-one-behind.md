# Two ways for a merge to leave one member behind

Area: merging. Status: fixed.

**Found by** the fault search, and by a test whose luck another change had dealt anew.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A call voted for a relative, which then merged into a third. One member stayed alone, with only an offer | It was the guide. While the vote that it had asked for was under way, it gave up its seat to scout the third | A guide that has asked for the vote waits for it |
| A call voted to merge, and its guide was expelled on arrival. The other member stayed cut off, and was offered nothing | Every answer from the winner went to the vote, which may not be followed past a bar | Such a vote no longer hides the offer |

**A wrong guess** was that the others did not show it the way because it held a seat in the third.

**Test.** `nobody_is_left_in_a_call_that_the_rest_only_passed_through`, in `channels`, showed the first on one seed.

**Cost.** None.
