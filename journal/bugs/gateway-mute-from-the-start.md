# A gateway sent two frames, and then nothing for good

Area: equipment. Status: fixed.

**Found by** a failing test, while other faults were mended.

**How it showed.** On a busy machine, a gateway that joined a channel with `--mic -` was heard for one to three frames, and never
again, not even with `muster talk`. It said "On the air". That was 9 starts in about 75, in clusters.

**Cause.** A joiner's first frames are refused with a mark, and the mouth starts a new encoder once the sound is no older than
that. It then forgot the mark. But a pipe's estimate of when its sound was captured can step back, which made the new encoder
older than the mark again. The peer refused every frame with the same mark, and the mouth ignored that as old news.

**Fix.** The mouth keeps the last mark that it has reached, so it starts afresh whenever the sound passes it again.

**Test.** `a_source_whose_clock_steps_back_over_a_mark_is_heard_again`.

**A wrong guess.** The clusters suggested a stalled thread. The gateway's own log settled it: that counts only frames which the peer
takes, and had 0.0 s while the mouth went on posting them.
