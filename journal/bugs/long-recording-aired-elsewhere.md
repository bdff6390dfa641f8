# The end of a long recording was aired in another call

Area: voice. Status: fixed.

**Found by** a tester of the clients, with real processes.

**How it showed.** A gateway was given a WAV of 75 s on `--mic -`, and after 2 s `talk` chose another call. That heard nothing for a minute, and then the last 13 s.

**Cause.** Only a minute is read ahead. The rest was read after the change of call, and so passed for new.

**Fix.** While the intake stays full, its blocks count as having arrived when it filled.

**Test.** `so_does_the_rest_of_a_recording_that_is_too_long_to_be_read_ahead`.

**Cost.** A source that stays a minute ahead for good, such as a loop with no pace of its own, is not heard in a call that is chosen later until it lets up.
Nor is one that goes on in real time straight after a message of over a minute. Neither can be told from a long recording.

**What that broke,** as its tester found. If silence followed a message of 80 s, the message's end was also dated to when the intake filled. So after a join nobody heard it. Only the choice of call
now goes by that time (`the_end_of_a_long_message_is_no_older_than_its_reading`).

**A wrong guess.** A mute seemed to silence a looped source for good. But such a source cannot be muted, and the change for that was taken out.
