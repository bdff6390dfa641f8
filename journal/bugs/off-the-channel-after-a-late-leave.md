# A hang-up that was recorded late kept a device off its channel for 10 s

Area: organisation. Status: fixed.

**Found by** the testers of the core and of the fixes of the commands.

**How it showed.** Ctrl-C out of reach, `up`, a crash and `up` again. In 4 rounds of 16 the old leave was recorded then, and the
next seat came 10.2 s later.

**Cause.** `up` rested before asking again, as it should after a refusal.

**Fix.** It does not rest after a call that ended with a leave.

**Test.** `a_channel_is_asked_for_again_at_once_when_its_call_ends_with_no_refusal`.

**Cost.** None.
