# A walk-in heard on after its card had ended

Area: secrecy. Status: fixed.

**Found by** two testers (models), with real processes.

**How it showed.** The office revoked the deputy who had vouched for a walk-in, whom another deputy had moved. Or a deputy who had not heard of them closed the period and kept their channel. They played every frame, and got back in after a restart.

**Cause.** The door and the sound judged the assignment, and never the card.

**Fix.** Both [ask whether the device is out](../out-is-out.md), and everybody holds the enrolments. That entry has the window that stays.

**Tests.** `by_the_revocation_of_the_deputy_who_vouched_though_another_has_assigned` and `by_the_end_of_a_walk_in_s_period_though_the_channel_is_kept`. The rules of the lab now keep a lapsed walk-in out too.

**Cost.** About 300 bytes for each walk-in, on every device. A walk-in whose card has ended cannot be a guest with that key, and is shown no old texts.
