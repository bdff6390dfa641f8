# `say` garbled piped WAVs, and said some as silence

Area: voice. Status: fixed.

**Found by** two testers (models), with real processes.

**How it showed.** Of two WAVs from `ffmpeg`'s pipe, the second was played at the first one's rate: 6 s became 3.4. A stereo WAV whose sides were in opposite phase was sent as silence. Both ended with status 0.

**Cause.** A WAV of unknown length took all that followed for its samples. And channels were always averaged.

**Fix.** In a message such a WAV ends at the next one's opening. A live pipe is left as it was, since it must not read ahead. Where the channels cancel, the first is taken.

**Test.** `a_message_s_wav_of_unknown_length_ends_where_the_next_begins` and `sides_in_opposite_phase_are_not_silence`.

**Cost.** None.
