# Say it again waited unseen, and played to a later newcomer

Area: voice. Status: fixed.

**Found by** a tester (a model).

**How it showed.** The only listener had no loudspeaker, and left. Somebody who joined 30 s later heard the whole sentence, while its speaker's screen said Muted.

**Cause.** A message waits for a listener as long as its command does. A screen has no command, so a thread waited for it without end.

**Fix.** A screen's repeat is given up once it has waited for 3 s, and the screen says so. The command still waits, since its user sees that and can stop it.

**The first fix only said that it gave up.** The queue noticed a command's going, but not a screen's, so the newcomer still heard the sentence.
The tester's script showed that. The first test missed it, since it read only the screen. The queue now notices both, and the test admits a newcomer, who must hear nothing.

**Test.** "what nobody can hear again is given up", in `stale.test.js`.

**Cost.** A repeat that finds no room for 3 s must be asked for again.
