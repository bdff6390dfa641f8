# Somebody who is left out can be told late (open)

**Found by** the checker's rule for it, `check/left_out.rs`, on its first run. Until then only directed tests demanded the 3 s.

**How it shows.** In five of the seeds from 150000000 to 150002499 with up to 14 peers, a device had no voice and was not told for 3.05 to 3.9 s.
Of those from 151000000 to 151001499 with up to 12, one was.

| Seed | Who | From the timeline |
| --- | --- | --- |
| 150000042 | One of nine, restarted | It is told 5.3 s after its start. A thief's answers now and then count as a promise of a seat, and each starts the wait again, until the promise lapses after 4 s |
| 150000257 | Back on a channel just after a leave | A split leaves it with two others, who are told in 1.6 s. It is told in 3.3 s |
| 150000010, 150002375 | A newcomer to a channel | It is first told that nobody is on the air |
| 150002416 | One of eight, restarted | 3.2 s. Not traced |

With real processes, two members of one crew of `small_calls` were told after 3.5 s. That is not traced.

**Fix.** None yet.

**Test.** `told_late` in `found`, marked. `check/tests/left_out.rs` shows that the rule can fail. With every telling dropped before the
lab's people saw it, it failed 3 of the 57 seeds below 100 with up to 8 peers, and none without that.

## What the rule leaves out

Its first form failed 23 of the seeds below 150000900. These are no longer demanded:

- A ticket's holder who has no record, or had hung up. [The protocol](../../docs/protocol.md#without-a-majority) does not count it as left out. It too was refused late, after up to 4.5 s. That was
  taken out after it had failed `regroup_towards_a_thief` and `empty_promise`.
- The time before a person's last act. The lab hands over an old ticket every 500 ms, and such a device went for up to 107 s with no refusal. A ticket with other addresses
  starts the search anew; seed 150000843, whose tickets all name one peer, was not traced.
- A device whose disk is full, which has a warning of its own.
- The time in which a closing gathers its signers, or has them all.
