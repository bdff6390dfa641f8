# A muted channel sounds the tone of a text

Area: voice. Status: fixed.

**Found by** a tester (a model), with real processes, in 3 runs of 3.

**How it shows.** After `listen CHANNEL --mute` only alerts and urgent voices should sound. A text there plays its tone.

**Cause,** by reading. `sound_note` in the session does not look at the channel's level.

**Fix.** It does now. A roll call still sounds there, since the manual also says that everybody is asked, and a missed one lists a person as missing.

**Test.** `a_muted_channel_does_not_sound_a_text`, which was marked as failing.
