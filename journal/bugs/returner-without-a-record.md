# A returner had no rows after a hang-up or a blackout

**Found by** a tester (a model), with real processes.

**How it showed.** Its log went on with a bare list, and did not say that anything was missing.

**Cause.** Only a device with a record of the call noted what it had skipped. The steps of a trail were checked and thrown away, and so were views that came while a call was only being tried.

**Fix.** A device that the view before its seat lists as absent fetches the views since. The steps of a trail are logged, also those of calls between. Any gap that stays is read from the chain, and marked.

**Tests.** All three of `records/absences.rs`, which were seen to fail.

**Cost.** Whoever hung up and returns downloads what it missed, as the dropped do. No fault search compared this with its parent.

## Still open: the log says that a scout left

A view does not tell its leave from a hang-up. A second signed act, `StepOut`, was tried for a seat that is not the person's. The scout then no longer "left", but the test's control failed: a real hang-up had no `left` either. That was not traced, and the change was not kept. There is no marked test.
