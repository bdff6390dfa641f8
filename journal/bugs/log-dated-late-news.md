# The log dated old news as new

Area: log. Status: fixed.

**Found by** the second tester of the clients.

**How it showed.** A joiner's log said that the call was started at the moment of its own join. After a cut of 20 s, an expulsion
was dated at the heal.

**Cause.** A view has no time, since nothing is decided by a clock. A row bears the time at which the device learnt of it, and
nothing said so.

**Fix.** The true time cannot be known. So a view that the device learns while it is out of touch, or only as the ground of a
step, is marked `late`, and printed with *(earlier)*. The tester's script compares the times alone, so it still exits with 1.

**Test.** `what_a_device_learns_late_is_not_dated_as_if_it_had_just_happened`.

**Cost.** The CSV has one more column, at the end. Older lines have no mark.

**What that missed,** as the tester who tried to break it found. A peer that was stopped reads its waiting datagrams while it still thinks itself in touch. Views in the 3 s
after a sleep are now marked too (`what_happened_while_a_device_slept_…`).
