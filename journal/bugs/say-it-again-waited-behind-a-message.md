# *Say it again* waited behind a recorded message

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** Behind a message of 20 s, the command repeated the talk 18 s late. From a screen it was given up after 3 s, and the list of who had missed it was emptied all the same.

**Cause.** It joined the back of the queue of messages, and the list was emptied when it was asked for.

**Fix.** Repeats are played first, and the message waits and goes on, as it does for live talk. If a repeat is given up, the list comes back.

**Tests.** `what_is_said_again_goes_ahead_of_a_recorded_message_which_then_goes_on`. No test shows that the list comes back.
