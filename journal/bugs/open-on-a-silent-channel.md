# The screen said Muted while the microphone was open

Area: screens. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** Ana chose a channel that had no call yet, and pressed `o`. The screen went on saying "In no call. Muted". When
Cy came onto the channel, he heard her room at once.

**Cause.** The screens hide a channel that has nothing to show, but it could still be chosen and opened, and the open microphone
followed it into its call.

**Fix.** A microphone whose call is hidden is closed. The button says that the chosen channel has no call.

**Test.** `a_microphone_cannot_be_left_open_on_a_channel_that_has_no_call`.

**Cost.** None.
