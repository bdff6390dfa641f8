# An alert missed a channel's old call, and nobody was told

Area: messages. Status: partly fixed.

**Mended,** as far as the sender's count goes. Found by a tester (a model), and shown again with real processes.

**How it showed.** One of three sleeps. The other two hang up, start again and open the channel afresh. One raises an alert, and reads "1 of 1". The sleeper wakes in the old call, cut off, and is offered the new one.

**Cause.** Notes go only between seats of one view, and nothing moves a person out of a frozen call unasked. The new call did not know of the sleeper.

**Fix.** The sleeper's search knocks at the new call's members, who knock back and are shown its pass. Whoever is so sighted without a quorum goes on the roll of the device's standing alert, and the count names it.
A pass has no name. So that is the one which the device remembers from the old call, or else the start of its id.

| Other way | Why not |
| --- | --- |
| List the old call's members as missing | That names all of yesterday's shift each morning |
| Have an alert take its sender into the call on offer | Nothing proves a regroup, and the microphone would go along |
| Give the alert at the gate | An answer has no room, and no view says who may read it |

**What stays.** Until the sleeper taps Regroup, alerts pass neither way. Its own count then reads that nobody has it, beside the offer. In a large channel it may take long to knock at the sender.

**Test.** `an_alert_reaches_or_names_a_sleeper_whose_channel_has_been_opened_afresh` has lost its mark.
Two marked tests beside it show what stays, one for each way.
