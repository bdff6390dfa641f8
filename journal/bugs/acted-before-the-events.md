# Regroup moved the talk button to another channel

Area: screens. Status: fixed.

**Found by** the third tester of the clients.

**How it showed.** Somebody on two channels regrouped one. In 3 tries of 8 the next press went to the other, and in 5 an urgent
press ended.

**Cause.** The driver ran commands and the application's timer before it handed over the events of the last command. The screen
met a successor that it had not been told of, and took the chosen call for gone. It took two readings of the clock in one
microsecond, so a debug build never showed it.

**Fix.** The driver carries out what one command has led to before the application acts again.

**Test.** `the_events_of_one_command_come_before_the_next_command`.

**Cost.** One more pass over the calls for each command or frame.
