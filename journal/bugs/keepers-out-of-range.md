# The chain was lost because its keepers were once out of range

**How it showed.** The three keepers were away for 5 s, came back, and later hung up 20 s apart. A member who was cut off all along could then not return unaided.

**Cause.** While the keepers were away the others asked each other, found nobody with the page, and raised their floor. With no gap above it they called themselves keepers for good.

**Fix.** The floor rises only if a keeper lacks the page, which then is not needed or does not fit. Otherwise the gap stays, and whoever comes into
touch or becomes a keeper is asked, once. It needs no timer. With no keeper in touch, a laggard is referred to any member.

**Test.** `the_chain_is_handed_on_though_its_keepers_were_once_out_of_range` in `traps`.

**Cost.** Where the chain is really lost, the three most senior send each newcomer one short question.
