# `no_multicast` filled its radio on its own seed

Area: testing. Status: fixed.

**Found by** CI's simulation of `scenarios/radio`, on its first run.

**How it showed.** At 18.3 s the air was full, several members tried to take over from a leader that still ran, and there was a gap of 2.1 s and a rekey of 2.9 s.
Of seeds 2 to 8, none did that.

**Cause.** Not known. It held at `89ecd28`, and failed from `879fee9`, which looks for a bridge sooner. That may add load, or only deal new luck.

**Fix.** None of its own. The seed keeps every promise since `7b471f0e`, which changed [the budget](tries-without-a-budget.md), and that may be luck too.

**Test.** CI simulates `scenarios/radio/no_multicast.toml`, and fails if it breaks a promise.
