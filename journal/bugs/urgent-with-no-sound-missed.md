# An urgent press with no sound was lost to whoever missed its start

Area: messages. Status: fixed.

**Found by** the second tester of the clients.

**How it showed.** With a failed microphone or a paused gateway, a listener who was out of range for 3 s, or joined during the
press, never got the siren. The speaker saw URGENT and *On the air* for 30 s.

**Cause.** [The silence that carries such a press](urgent-with-no-sound.md) ended 2 s after the first frame was sent, heard or
not.

**Fix.** It goes on for as long as the press does.

**Test.** `an_urgent_press_with_no_sound_reaches_somebody_who_comes_later`.

**Cost.** Up to 30 s of silent frames, as for any other press.
