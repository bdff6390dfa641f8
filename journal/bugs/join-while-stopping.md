# A peer that was stopping took a join

Area: screens. Status: fixed.

**Found by** the tester who tried to break the fixes of stuck calls.

**How it showed.** `join --add` just after Ctrl-C was confirmed. The peer was live for 15 s, and then exited with 23 and blamed a
healthy disk.

**Cause.** Nothing refused requests after a signal. The last release hid that by exiting after 3 s, which [the wait for the
disk](signal-outran-the-disk.md) had ended.

**Fix.** A peer that has hung up every call refuses to enter another.

**Test.** `a_peer_that_is_hanging_up_takes_no_new_call`.

**Cost.** None.

The next tester found that an incoming ring kept the peer in the same way. It no longer does
(`a_ring_does_not_keep_a_peer_that_is_hanging_up`).
