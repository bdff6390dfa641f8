# The page said smaller things that were not so

Area: screens. Status: fixed.

**Found by** a tester (a model), on the page in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A tile called its last speaker a guest once they had left | Only those who are verified now were looked at | Failing those, the callsign is that which the call remembers. That alone lagged behind a newcomer's first words |
| A ring that the callee's crash cut short was not listed as missed | Only a ring's end was saved | Its start is saved too, and counts as missed at the next start |
| A handset kept its first name through cards and shifts, and the laptop asked to remove the wrong person | The name was given at each start | It is the handset's own setting, which the laptop reads |
| A phone that was removed, or put out by Pair again, was not told so | Its socket was only closed | Each gets a last scene with the reason |
| The pairing dialog stayed up | The laptop did not know of the pairing | It reads that from the handset's home |
| A call of two promised a vote on an expulsion | One text served all | It says that there can be none |
| A page that was reloaded across a restart said *Muster is not answering* | A refused key looks like no peer | It asks whether a peer runs, and says that its key has expired |
| With sixteen channels a callsign was cut off, and *1 missed* lay below the fold | The line was cut at its end, and Ring came last | The time gives way. From eight channels on, Ring comes first |
| At 200% a vote and a notice cut off a ticket's code | They took their room first | The code gets half of the height |

**Tests.** Those in `web/tests/truth.test.js`, and *the laptop names a handset by whose it is now, and its phone is told of each end*.

**Cost.** The setting `desk` has one more field, which may be absent.
