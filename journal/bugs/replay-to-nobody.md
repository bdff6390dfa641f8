# `replay` reported `played` with no loudspeaker

Area: voice. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** With no loudspeaker and no page it gave `played`, and status 0. An interrupted replay gave 0 too, however little was heard.

**Cause.** With no output the ears play to nobody, and the command asked only the ears.

**Fix.** It is refused with 25 if the device would not count as a listener, or only records, and that is asked again at its end. An interrupted one fails with 3.

**Test.** `a_replay_with_nothing_to_play_it_on_is_refused`, and the end of the first test beside it.

**Cost.** A script that lets replays be interrupted must allow for status 3.
