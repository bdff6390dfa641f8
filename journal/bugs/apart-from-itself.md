# A device was told that it was out of its own reach

**Found by** a tester (a model), in runs of random faults with real processes.

**How it showed.** One member said `apart` for up to 45 s, with everybody in one call.

**Cause.** An introducer still lists a device's last session after it has begun another, and named that to the device as somebody outside its call. Anybody else is excused by being in touch.
That is from reading: the tester's script showed nothing in five runs.

**Fix.** An introducer names no device to itself.

**Test.** `nor_is_a_member_told_of_its_own_last_life`.

**Cost.** Two tablets with one card are not told of each other in this way.
