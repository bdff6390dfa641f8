# A revoked device took a notice, and a restart forgot callsigns

Area: organisation. Status: fixed.

**Found by** a tester (a model), as two leads.

- `muster notice` exited with 0 on a revoked device, whose word nobody takes. It now keeps the notice and fails with 40, if it knows that it is revoked.
  The test is `a_revoked_device_says_that_it_cannot_pass_a_notice_on`.
- After a restart, `expel` knew an absent member only by name: credentials were in memory. The write of each view now holds the callsigns that are new.
  The test is `a_restart_keeps_the_callsigns_of_those_who_are_away`. One that was shown after the last saved view is still forgotten.
