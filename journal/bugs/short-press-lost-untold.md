# A sentence in a second's outage is lost, and nobody is told

**Found by** a tester (a model), with real processes. **Open.**

**How it shows.** Cy's link was out for 0.9 s, in which Ann said one sentence. Cy got none of it. Ann read *Last heard by 2 of 2*, and there was no `not_heard` or `missed_talk`. With 1.6 s both were told.

**Cause.** A listener that hears well says nothing, and so does one that has had no frame. A member is missed only after more than a second.

**What a fix takes.** Either every listener confirms every press, or a speaker's status carries its last frame's number, for each listener to compare. Both change what a full radio must carry,
and need a comparison in the fault search. Neither has been tried.

**Test.** `a_listener_whose_link_is_out_for_all_of_a_short_press_is_not_counted`, marked.
