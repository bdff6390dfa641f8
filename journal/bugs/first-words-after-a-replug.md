# The first 2 s after a replug were played to nobody

Area: voice. Status: fixed.

**Found by** a tester (a model), with a real PulseAudio.

**How it showed.** The card went and came back while the channel was quiet. Of the next 3 s of talk, 1.06 s were heard.

**Cause.** A loudspeaker is opened before its rest, and a dead stream shows only at the first write. That counted as a device that fails at once, which is left alone for 2 s.
By reading, the same wait cost up to 2 s of any device that came back, in a silence or in mid-talk, and of a microphone too.

**Fix.** A stream that fails after a rest is opened again at once. The first sound or press ends the wait for a missing device, and while sound is being lost it is looked for every 200 ms.
Only a device that opens and then fails waits 2 s, since each such try is reported.

**Test.** `the_first_sound_after_a_replug_is_played`, which fails without the fix. The tester's scene now has 3.0 s after a restart of the server, and 2.98 s after a replug. The microphone's part has no test of its own.
