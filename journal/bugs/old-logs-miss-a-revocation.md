# Logs of 0.2.0 called a revoked device verified, and lost its callsign

**Found by** the check from outside.

**How it showed.** Its story `upgrade` failed in one log of seven each way.

**Cause.** That release often logged a notice a moment after the expulsion that it caused, and did not say that a device had asked. It also took the callsign from the notice if no card had come, which later readers did not.

**Fix.** In those logs a notice within 1.5 s of the expulsion marks it, and a notice gives the callsign. The story was right, and is unchanged.

**Test.** `an_old_log_marks_the_revoked_and_keeps_its_callsign`, on two logs of a run that failed.

**Cost.** None.
