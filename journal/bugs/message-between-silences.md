# A message that was written at once lost all but its first second

Area: voice. Status: fixed.

**Found by** the second tester of the clients.

**How it showed.** A source followed the manual's advice, and wrote silence before and after a message of 8 s. One second was
heard. Of two WAVs in one pipe only the first was sent, with the words *Sent all*.

**Cause.** The silence that went on arriving kept the queue level, so the message passed for a standing delay and was dropped. A
WAV's length ended the input.

**Fix.** While the source is mostly silent, no speech is dropped, nor the last 100 ms of a pause before it: dropping the rest of the silence catches up.
After a WAV, a pipe is read on for the next.

**Tests.** `a_message_that_is_written_at_once_between_silences_…`, `speech_that_is_followed_by_silence_…` and `wavs_that_follow_each_other_…`. They were not run
without the fix; the testers' scripts failed before it and pass.

**Cost.** Speech that waited through a stall is aired late instead of never, if the source has fallen silent. Its pauses are cut short. A piped WAV no longer ends the input
while the pipe is open.

**A first fix broke secrecy.** It took sound that got 500 ms ahead of real time for a recording, and dropped none of it. The tester who tried to break it showed that
a live source seems so too, if it catches up in two writes or has a backlog at the start. Its sound is then dated too late, which used to end with the drop after a second.
A newcomer heard 3.7 s from before his join. And it missed messages that were written in lumps, after a pause, or were short. Now a backlog that stands is dated
back by its length, unless its source had kept to real time for 500 ms before it (`a_live_source_s_backlog_does_not_pass_for_new_once_it_stands`). In the second before it
stands, it cannot be told from a recording.

**So did the second,** as the next tester found. A source that caught up gradually had kept to real time for 500 ms, and a newcomer heard 3 s. A source that has ever lagged is
now not trusted, and no block of a standing backlog is dated after its arrival (`nor_does_that_of_one_which_keeps_to_real_time_…`). So a newcomer misses a message between
silences that was written before its join, and some of one written soon after, if the source has ever paused.

**An empty WAV garbled the next,** as a later tester of the clients found: 2 s were played as 0.3 s. Its length of zero was taken for an unknown one, and all that followed for its sound.
Zero now means empty if another WAV comes next (`an_empty_wav_in_a_pipe_does_not_swallow_the_next`). One with tags after its empty sound is still misread.

**Still open.** A gateway wrote 80 s at once, 2 s after its own join, and then silence. The others missed 33 s from the middle. As the code reads, the backlog was dated back to before their seats, which are new to a gateway that has just joined. It was not traced.
