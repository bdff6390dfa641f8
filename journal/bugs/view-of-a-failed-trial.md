# Two merges that nothing could finish

Area: merging. Status: fixed.

**Found by** the fault search.

| How it showed | Cause | Fix | Test in `found` |
| --- | --- | --- | --- |
| A successor was told to get a new ticket, and the ticket did nothing | Its trial had the view at which they parted, and no chain from there. A peer that has a view takes no passed-on word for another | A trial that proves to have no chain is closed, so the next one is a newcomer | `unproven_trial` |
| A successor stayed apart, though a member knocked at the original each second | That member was barred there, and told nobody where it was | It shares the lead, as it does when its ticket is cancelled | `only_the_barred_finds_it` |

**Cost.** A false "no chain" costs the trial its download. The second fix sends each member one message a second, until they have moved.
