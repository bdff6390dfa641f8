# A bound on every loop

Area: membership. Status: decided.

**The problem.** [A peer hung for good](bugs/spin-between-branches.md), with all its calls, because two steps of one call undid each other. It was the second such spin.
A study (by a model) counted nine loops that run until nothing changes. The service restarts a peer that aborts, and never one that hangs.

| Option | Verdict |
| --- | --- |
| Abort past a bound, and let the service restart the peer | All calls lose 2 s, and a peer that was started by hand stays dead. A spin that comes from saved state would be a crash loop |
| A local counter in each loop | The bounds multiply: the vote's loop is inside a branch's, inside the peer's, inside the driver's. And a spin would cost its whole bound at every datagram |
| One budget for the whole wake | The call that spins uses it up, and starves the sound ones |
| Count the turns of each instant | It needs no word from the loop. But an embedding program or a test may do any amount of sound work without moving the clock |
| **`Turns` for each loop, counted until the loop ends by itself** | Chosen |

None of the losing four was built. They were ruled out on paper.

A loop gets 20,000 turns in a row. Past that it is refused until the clock moves, so nested bounds add up. It then gets 16 at a time, until it has kept to that for 10 s.
Each turn of the peer's own loop serves every call, so the others lose nothing while one limps. The vote's loop also sleeps for a tick, since its timer would stay due.
The driver reports an overrun through `tracing`, where `muster report` shows it, and the simulator fails the run.

The report goes through a thread-local cell, as the count of work does. A new kind of `Action` would have broken every embedding program's `match`.

**Checked** by two sabotages, in `a_call_that_spins_is_reported_and_silences_no_other`: beside a call that spins, another admits a newcomer and has no gap of 100 ms.
That is in the simulator's time, which does not charge for the first overrun. A real peer stalls once for those 20,000 turns, which was not measured.

**Not covered.** If an application answers each action with another, its loop is cut short, and commands are served again, but the peer's queue never empties, so its calls stay silent.
