# One `talk` takes away the limit of another

Area: screens. Status: fixed.

**Found by** a tester (a model), with real processes, in 3 runs of 3.

**How it shows.** A stuck switch holds `muster talk`. Somebody runs `talk --no-timeout` on the same call, and stops it a second later. The microphone is still open after 198 s.

**Cause.** The call has one `talk_limit`, which the last command overwrites (`crates/session/src/session/orders.rs`). It belongs with each command's waiter.

**Fix.** Each command carries its own limit, and the microphone closes once no running command holds it open.

**Test.** `a_talk_keeps_its_limit_once_another_with_none_has_stopped`, which was marked as failing.
