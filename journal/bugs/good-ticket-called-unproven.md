# A good ticket was refused while its issuer stalled

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Fourteen joined a call of 36 with the founder's first ticket, and the founder stalled for a few seconds. In 3 runs of 7, some exited with 11.

**Cause.** Few members can prove the way from an old ticket. A newcomer gave up 2 s after the first who could not, unless a source that it had asked was still being heard.

**Fix.** With a ticket from its person it waits 8 s, as it does when nobody answers.

**Test.** `it_waits_for_one_that_has_stalled_but_not_for_one_that_has_gone`.

**Cost.** A ticket that nobody can prove fails 6 s later.
