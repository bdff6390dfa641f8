# Somebody who had been in the call since was still called out of reach

Area: screens. Status: fixed.

**Found by** a developer (a model), while tracing a tester's report that `apart` stood for 45 s in a whole call.

**How it showed.** A member was out of reach, came back, and was switched off. 15 s later the rest were told that others were on the channel elsewhere.

**Cause.** A sighting was kept for 45 s, unless every introducer took it back, and one that has fallen silent never does. Hearing the device only hid its sighting for 15 s.

**Fix.** Hearing a device voids all that was seen of it before. It must be seen apart afresh.

**Tests.** `nor_of_one_who_was_apart_and_has_been_in_the_call_since`, in the node's `ringing`, was seen to fail. `one_who_is_apart_once_more_is_told_of_again` is the other direction.

**The tester's own runs** were of 0.5.0, where nothing hid a sighting at all. By reading, [the earlier fix](apart-though-in-reach.md) covers them. They were not repeated.
In 24 random simulated shifts of restarts, cuts and hang-ups, 0.6.0 never showed the word while all were in one call.

**Cost.** None that was measured.
