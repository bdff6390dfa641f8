# Listeners who had been stopped told a talker of a queue

Area: transport. Status: fixed.

**Found by** a developer (a model), on seed 7700045 of the fault search.

**How it showed.** On wide links, a talker and six others were paused for 1.4 s. Afterwards it sealed its frames and sent none, for up to 1.7 s.

**Cause.** Four listeners read its last bundles on waking, and told it that those had waited 1.4 s. It took the word of several for a queue of its own, and let that drain.
Linux dates each datagram's arrival, so this takes a host that does not, or the simulator.

**Fix.** A listener tells of no wait while it reads what came during its own stop.

**Test.** `listeners_who_were_stopped_do_not_tell_the_talker_of_a_queue`, in `crates/media/tests/media/chatter.rs`.

**Cost.** None.
