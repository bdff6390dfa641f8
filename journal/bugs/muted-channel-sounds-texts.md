# A muted channel sounds the tone of a text

Area: voice. Status: open.

**Found by** a tester (a model), with real processes, in 3 runs of 3.

**How it shows.** After `listen CHANNEL --mute` only alerts and urgent voices should sound. A text there plays its tone.

**Cause,** by reading. `sound_note` in the session does not look at the channel's level.

**Test.** `a_muted_channel_does_not_sound_a_text` in `tests/commands/open/sound.rs` is expected to fail.
