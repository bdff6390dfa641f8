# Two ways for a merge to leave one member behind

**Found by** the fault search, and by a test whose luck another change had dealt anew.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A call voted for a relative, which then merged into a third. One member stayed alone, with only an offer | It had scouted the third, and was giving that seat up. The guide took it to be there, and did not show it the way | A seat that is being given up counts as none |
| A call voted to merge, and its guide was expelled on arrival. The other member stayed cut off, and was offered nothing | Every answer from the winner went to the vote, which may not be followed past a bar | Such a vote no longer hides the offer |

**Test.** `nobody_is_left_in_a_call_that_the_rest_only_passed_through`, in `channels`, showed the first on one seed.

**Cost.** None.
