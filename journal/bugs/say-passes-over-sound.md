# `say` passed over what followed a WAV

Area: voice. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** `cat a.wav b.mp3 | muster say -` said only the first, and exited with 0. So with a big-endian WAV, and with any WAV after one that was cut short.

**Cause.** Up to a megabyte of anything was taken for tags. A WAV that was cut short swallowed the next one's header.

**Fix.** Beyond the tags that a WAV counts, and those that give their own length, over 256 bytes are refused. A WAV ends where the next begins, and one of unknown length also at an ID3 tag.

**Test.** `no_sound_after_a_message_s_first_wav_is_passed_over`.

**Cost.** A WAV with a long APE tag is refused. After a WAV of unknown length, other formats are still played as noise.

## Sound that passed for tags

**Found by** the tester (a model) of that fix. A WAV whose `data` length was too small was said in part, and so was one followed by AVI or WavPack.
All that the header counted was taken for tags unread, and so were any four letters with a length that fitted.

What is counted must now be chunks too, and what is not must be of a kind that taggers add. An RF64 file's own lengths are read, so its tags are no longer played.
The tests are `sound_does_not_pass_for_a_message_s_tags` and `the_tags_of_an_rf64_file_are_not_played`. A WAV with over 256 bytes of rubbish after its sound is now refused.
