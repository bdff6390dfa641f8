# `say` refused a WAV whose tags say SHERIFF

Area: voice. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** With the artist COUNTY SHERIFF after the sound, `say` gave *it is not a WAV file*. A cover picture of 1.5 MB was refused too.

**Cause.** The reader looked for the next WAV by searching the tags for `RIFF`, and ignored the file's own length.

**Fix.** It passes over as much as the file's length counts, and beyond that takes only a whole opening for the next WAV.

**Test.** `nothing_in_a_wav_s_tags_is_taken_for_sound`.

**Cost.** None.
