# An alert missed a channel's old call, and nobody was told

Area: messages. Status: fixed.

**Found by** a tester (a model), and shown again with real processes.

**How it showed.** One of three sleeps. The other two hang up, start again and open the channel afresh. One raises an alert, and reads "1 of 1". The sleeper wakes in the old call, cut off, and is offered the new one.

**Cause.** Notes go only between seats of one view, and nothing moves a person out of a frozen call unasked. The new call did not know of the sleeper.

**The first fix** mended only the count. The sleeper's search knocks at the new call's members, who knock back and are shown its pass. Whoever is so sighted without a quorum goes on the roll of the device's standing alert, and the count names it.
A pass has no name. So that is the one which the device remembers from the old call, or else the start of its id.

| Other way | Why not |
| --- | --- |
| List the old call's members as missing | That names all of yesterday's shift each morning |
| Have an alert take its sender into the call on offer | Nothing proves a regroup, and the microphone would go along |
| Give the alert at the gate | An answer has no room, and no view says who may read it |

**The second** gives the alert at the gate after all. The knock has the room that an answer lacks, and a pass says who may read.

1. A holder knocks at each card holder that it has sighted in another branch, if either of the two is cut off. It names one standing alert.
2. The signed answer says that the other has it and whether its person has acknowledged, or bears its cancel, or gives a key.
3. The holder seals the alert for that key, with its own pass, and sends it in knocks of 800 bytes. The reader's own call hands it on from there.

So a cancel is fetched by whoever still shows the alert, and nobody has to remember who was given it. A silent seat in the other call would have needed no new message, but it is an entry that nobody has asked for, and a frozen call can give none.

**Cost.** While an alert stands and such a device is in reach, one knock for each of them every 3 s, and five a second at most. A former holder of the channel's secret can tell that one stands.
A guest has no pass, and gets it only from a card holder in its own call. An acknowledgement reaches the sender only from a device that the sender has sighted itself.

**Test.** `an_alert_reaches_a_sleeper_whose_channel_has_been_opened_afresh` and `the_alert_of_such_a_sleeper_reaches_the_others` have lost their marks, and now follow the answer and the cancel too. `no_alert_passes_to_or_from_a_sleeper_who_is_revoked` is new.

**A tester (a model) of that** found two faults. A cancel that had been fetched still counted as unsent, so its author now asks after the alert until somebody shows it the cancel. And a sender who never had a seat in the reader's call was not marked *revoked*.
