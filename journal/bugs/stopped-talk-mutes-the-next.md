# A `talk` that was stopped muted the next one

Area: screens. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** `timeout 1 muster talk; muster talk --urgent` sent five frames and no siren, in 8 tries of 9.

**Cause.** The peer noticed a dead command up to 100 ms late, and then ended every `talk`, the newer one too.

**Fix.** It asks each `talk`'s socket whether it is closed, before it serves another and when one is reported gone. Only a call
with such a command is muted. Noticing sooner would only have narrowed the race.

**Test.** `a_talk_that_was_stopped_does_not_end_the_next`.

**Cost.** None.
