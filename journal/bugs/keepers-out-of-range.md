# The chain was lost because its keepers were once out of range

Area: membership. Status: fixed.

**Found by** the review of closings, regroups and merges.

**How it showed.** The three keepers were away for 5 s, came back, and later hung up 20 s apart. A member who was cut off all along could then not return unaided.

**Cause.** While the keepers were away the others asked each other, found nobody with the page, and raised their floor. With no gap above it they called themselves keepers for good.

**Fix.** The floor rises only if a keeper lacks the page, which then is not needed or does not fit. Otherwise the gap stays, and whoever comes into
touch or becomes a keeper is asked, once. It needs no timer. With no keeper in touch, a laggard is referred to any member.

The chain was also lost when the three hung up together, as at the end of a shift. Now a keeper that leaves a call with no other, while somebody is dropped,
lingers and tells the most senior, who fetch from it. It has no seat by then, so its leave is as quick as ever, and each page is checked against the asker's own view.
At first a leaver's "I lack that" raised no floor, and nobody became a keeper again. It now counts for views from before anybody was dropped.

That test found a third way. If tickets had been cancelled meanwhile, keepers trimmed the chain at the moment that the returner got its seat, since nobody was then
dropped, and before it had fetched a page. They now remember what it needs until it reports the view of its seat. They also keep 128 views from before a drop, where they kept none.

**Tests.** `the_chain_is_handed_on_though_its_keepers_were_once_out_of_range` and `the_last_keepers_hand_on_the_chain_though_they_all_hang_up_at_once` in `traps`.

**Cost.** Such a leaver's call ends half a second after its last page, and after 30 s at most. Where the chain is really lost, the three most senior send each newcomer one short question.
