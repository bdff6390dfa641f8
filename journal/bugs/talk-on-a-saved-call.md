# `talk` for a saved call opened the microphone on another, and left it open

Area: screens. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** Ana crashed while alone in her call Private, and came back with a ticket for Public. `status` listed both.
`muster talk Private` printed "Muted." and exited with 0, and Public got 50 frames a second from then on.

**Cause.** A command can name a spare call, but only the calls that the person has asked for can be selected for the microphone. So the
selection stayed as it was, and the microphone opened there. The named call was not live, so the command ended, and nothing was left to mute.

**Fix.** Choosing a spare call makes it one that the person has asked for.

**Test.** `talk_on_a_saved_call_that_was_not_asked_for_reaches_that_call_alone`.

**Cost.** After `talk`, the peer stays running for that call too.
