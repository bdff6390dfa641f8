# The end of one call hung up a saved one

Area: membership. Status: fixed.

**Found by** the third tester of the clients.

**How it showed.** After a crash out of reach, somebody rang a colleague, who hung up. Her saved call was gone, with no word.

**Cause.** A peer that ended with no failure hung up every call that was saved.

**Fix.** Only a signal or `--new` does, as the manual said.

**Test.** `a_saved_call_outlasts_the_end_of_another`.

**Cost.** A dead call stays saved for longer, and each `call` waits 3 s for it until then.
