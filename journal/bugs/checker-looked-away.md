# The lab passed faults, and failed runs that no design could pass

Area: testing. Status: fixed.

**How it showed.** A false eviction, a fork or twin alarm, a gap of 9 s on a narrow path and a run that ended frozen all
passed. Of 128 failing seeds with no radio, 39 were the lab's own. The checker took over eight minutes on 2,500 s of churn.

**Found by** a model's review of the checks, which switched each excuse off in turn; a model's sorting of the search's
failures; and a long simulated run.

**Cause.** Each rule was written for the runs of its day. The director guessed from the time of a peer's phase whether
it had an address, and answered "cannot merge" with any other call's ticket. The checker searched all of a peer's notes
for each view after each restart.

**Fix.** [The list of changed rules](../changed-tests.md#a-review-of-what-changed-with-the-end-of-side-calls) has each one.
Consent is now looked up once for each call and restart, and the same 2,500 s are played and checked in 31 s.

**Tests.** `check/tests/oversights.rs`, and the scenarios `found/lab_*`.

**Cost.** None to the product. A run that would end frozen takes longer, by up to 13 s for each person who regroups in vain.

**Failed try.** Failing on the old count of false evictions failed about 50 of 1,662 seeds. Those that were opened were
no evictions: the member had hung up, restarted or moved to a relative.
