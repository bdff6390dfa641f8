# A scout's alert reached nobody while people voted on its bar

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** D had regrouped alone and expelled somebody. Back in range it was seated, while the others were asked about that bar. Its alert and its answer to a roll call reached nobody in 30 s.

**Cause.** Nothing was given in a branch that was only being tried, and people can take long over a vote.

**Fix.** Once only that vote keeps it from moving, a scout gives its own alerts, cancels and answers. It gives none to those whom it shuts out.

**Test.** `a_scouts_alert_does_not_wait_for_the_vote_on_its_bar`.

**Cost.** If the vote is lost and the scout goes, its alert stands there until a cancel can reach that call.
