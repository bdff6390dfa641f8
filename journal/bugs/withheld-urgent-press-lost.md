# An urgent press with no sound was lost if the microphone was withheld

Area: messages. Status: fixed.

**Found by** a test that followed a lead from the tester of the clients.

**How it showed.** A silent gateway made an urgent press while a barred member had a seat. That member was put out 3 s later, and nobody got the press.

**Cause.** The 2 s of silence that [carry such a press](urgent-with-no-sound.md) ran out while nothing could be sent.

**Fix.** The silence goes on until 2 s after the first frame has gone out.

**Test.** `a_silent_urgent_press_that_is_withheld_is_told_of_only_once_it_has_gone_out`. It also checks the lead itself, that a withheld press
is reported as made, which was no longer so.

**Cost.** None.
