# The page took an earlier alert as the receipt for a new one

Area: messages. Status: fixed.

**Found by** a tester (a model), with a handset whose uplink failed.

**How it showed.** An alert stood, and had been acknowledged. Its person pressed Urgent while the phone could hear the laptop but not reach it. The press was lost for good, with no warning, under the words *Acknowledged by Bob*.

**Cause.** The page let go of an alert once any scene showed one standing.

**Fix.** The peer now confirms each act of every page, as it did a handset's. Only a scene that follows the receipt can settle an alert. Comparing alerts' ids was the other way, but a press need not make a new note, and the page would then warn for ever.

**Test.** *an earlier alert is no receipt for an urgent press that the line has lost*, which fails on 0.6.0.

**Cost.** A few bytes for each act. An alert that got through beside the sound, on a socket that then broke, is raised twice.

**A wrong turn.** At first every page was also greeted with a receipt. Four tests showed that a client may expect a scene first.
