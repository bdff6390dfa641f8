# A returner had no rows after a hang-up or a blackout

Area: log. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Its log went on with a bare list, and did not say that anything was missing.

**Cause.** Only a device with a record of the call noted what it had skipped. The steps of a trail were checked and thrown away, and so were views that came while a call was only being tried.

**Fix.** A device that the view before its seat lists as absent fetches the views since. The steps of a trail are logged, also those of calls between. Any gap that stays is read from the chain, and marked.

**Tests.** All three of `records/absences.rs`, which were seen to fail.

**Cost.** Whoever hung up and returns downloads what it missed, as the dropped do. No fault search compared this with its parent.

## Later: the log said that a scout left

A view did not tell a scout's leave from a hang-up. A second signed act, `StepOut`, now gives up a seat in a branch that is only being tried, while the person wants to be in their own. Its row is `left` with `elsewhere`.

A first attempt was given up because its control failed: a real hang-up had no `left` either. The control failed without the change too. Its scenario step did nothing in a call that a test runs by hand, so nobody had hung up.
That attempt also chose the act by whether the branch is shown. Now the call says whether the person is elsewhere.

`the_chain_tells_a_scout_that_gave_up_from_a_hang_up` was seen to fail. It reads the chain, and no test with real processes prints the row.
The act is as long as a leave. A scout that restarts or whose branch is closed before the act is recorded signs a plain leave, as before. `a_scout_that_restarts_has_not_hung_up` is marked for the first: the record does not say why the seat is being given up.

## Later: a hang-up and then a closing

A tester (a model) hung up, and the others expelled somebody and had a blackout. The returner's log marked no gap, and said that the new call had made the expulsion, with nobody's yes.
A gap was only looked for after a `moved` row, which a device that has hung up never writes. Now it is looked for after any ancestor that the log has first.
And an expulsion is put down to a closing only if the log has the parent's last list.

`one_who_hung_up_before_a_blackout_has_a_gap_marked_and_no_second_expulsion` was seen to fail. The rows themselves are still not fetched, since such a device holds no view from which to follow a trail.

## Later: a gap though no join or leave was missing

A tester (a model) killed upgraded peers again and again, and one log in three said that it lacked joins and leaves. In the run that was read, the log did lack one view's step, which had changed nobody's seat.
A log cannot know what a missing step held. So the row now says that views are missing, and that joins and leaves may be. Why that step was not fetched was not traced. The call closed seconds later, as in "One log can be partial".
