# A guest, a walker, a recorder and a spare are left out

Area: merging. Status: open.

**Found by** testers (models), with real processes. Each showed in every one of at least four runs. The causes are by reading, and no fix was tried.

| Steps | What comes | Cause |
| --- | --- | --- |
| A guest of the losing call is in a dead spot during a merge | On a channel it needs a new ticket. In a call by ticket it is cut off until its person regroups | The winner knows it only as `elsewhere`, which gives no right to a seat or a trail. Only those in touch got vouchers |
| Two of five regroup, and the three cancel their tickets. One of the two walks over, straight out of its mate's range | It needs a ticket, though it was only dropped there | It scouts, and then gives that seat up, which is a leave. See [three calls at once](three-calls-merge-at-once.md) |
| The last person on a recorded channel closes their lid. The next crew regroup | The recorder stays in the dead call, and records nothing | It follows only a member of its last list (`regrouping/unattended.rs`) |
| A tablet sleeps through a blackout, and a spare with its card takes over. Then it wakes | The spare is put out until `muster join` | The sleeper enters the successor as the later comer. `enrolment/twin.rs` covers only a first seat |

**Tests.** The last four of `crates/lab/tests/stuck/left_out.rs` are expected to fail.

**From the fault search,** on 0.8.0. Each has a scenario, which still fails on nine seeds of nine, and a marked test at the end of `crates/lab/tests/found/stuck.rs`:

- *Votes ahead forbid a recovery.* In a call of 17 or more, a view that seats restarted members again is half voted, and they restart on older disks. `consensus/src/recovery.rs` adds an eighth of the seats as a margin, so every roll is invalid though all are present. Only Regroup ends it. Seeds 1000271500896 and 1000271500985.
- *Ten seconds' rest.* After old disks a card holder is briefly `Unproven`, hangs up, and leaves the channel alone for 10 s, and then 20. To ask again at once mended both seeds, and needs a bound.
- *A leaver beside only the revoked* keeps the lead, cannot record its own leave, and never gets back. To hand the lead over mended that seed, and broke two others.
