# Logs of 0.2.0 called a revoked device verified, and lost its callsign

Area: log. Status: fixed.

**Found by** the check from outside.

**How it showed.** Its story `upgrade` failed in one log of seven each way.

**Cause.** That release often logged a notice a moment after the expulsion that it caused, and did not say that a device had asked. It also took the callsign from the notice if no card had come, which later readers did not.

**Fix.** In those logs a notice within 1.5 s of the expulsion marks it, and a notice gives the callsign.

The story was wrong for two other releases. The files of 0.3.0 cannot be told from those of 0.2.0, so such a row now gains its true callsign, which the story took for a lost row.
And the first release logged no card or notice, so no reader can mark its rows. The story allows for just these two. It still fails if the callsign or the mark is taken out.

**Test.** `an_old_log_marks_the_revoked_and_keeps_its_callsign`, on two logs of a run that failed.

**Cost.** None.
