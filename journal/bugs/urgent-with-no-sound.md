# An urgent press with no sound was logged, and reached nobody

Area: messages. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** With a failed microphone, or a gateway's source in a pause, `talk --urgent` gave the speaker an event and a row
in the log. Listeners got nothing.

**Cause.** The mark travels on frames, and the press was reported before any had gone.

**Fix.** For its first 2 s a press gets frames of silence if no sound comes. It is reported at its first frame. Refusing the
command was the other way, but somebody in danger with a dead microphone needs the siren most.

**Test.** `an_urgent_press_with_no_sound_still_sounds_the_siren`.

**Cost.** The speaker's own event and tone come one frame later, and not at all while the microphone is withheld or held back.

**What that fix missed,** as the tester who tried to break it found. Each press had a thread of its own, tied to one call's id:
four presses sent 200 frames a second, and one that followed a regroup sent none. There is now one, which runs until 2 s after the
first frame has gone (`quick_urgent_presses_with_no_sound_…`, `an_urgent_press_with_no_sound_follows_a_regroup`).
