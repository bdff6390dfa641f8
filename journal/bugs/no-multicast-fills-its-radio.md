# `no_multicast` fills its radio on its own seed (open)

**Found by** CI's simulation of `scenarios/radio`, on its first run.

**How it shows.** At 18.3 s the air is full, several members try to take over from a leader that still runs, and there is a gap of 2.1 s and a rekey of 2.9 s.
Of seeds 2 to 8, none does that.

**Cause.** Not known. It held at `89ecd28`, and fails from `879fee9`, which looks for a bridge sooner. That may add load, or only deal new luck.

**Test.** `sixty_on_a_radio_with_no_multicast_keep_every_promise` in `crates/lab/tests/simulator.rs`, marked.
