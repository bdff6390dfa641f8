# A restart counted as a press

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**How it showed.** An old ticket was led to a successor by somebody other than its issuer, so the microphone waited for a press.
After a restart a gateway was heard there with none. The wait after a fork alarm ended in the same way.

**Cause.** Four values in memory answered whether a microphone may reach a call, and each call began by saying yes. Two of them served the
drift, [which is gone](minority-admits.md): one was set only on the call that was on the air, so whoever had spoken only in a side call drifted into an expelled member's.

**Fix.** One flag in the call's record, `awaits_press`. It is in the first write, before the seat is saved. Each relative that the peer
enters takes it over, and only a fresh press clears it. A fork that is found in a call that is only being tried now counts too.

A separate file for each family was considered. It would need its own order of writes against the record, and its own pruning.

**Cost.** A gateway that restarts stays silent until somebody runs `muster talk`. It is told again, by `unverified`.
A disk from before the alarm knows nothing of it.

**Tests.** `a_restart_is_no_fresh_press_in_a_call_that_an_old_ticket_was_led_to`, and the test of a fork in `crates/membership/src/tests/forgeries.rs`.
