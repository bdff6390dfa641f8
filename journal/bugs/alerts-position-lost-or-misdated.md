# An alert's position was lost or misdated, and a map kept a cleared alert

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Indoors, an alert had no position once a map's address had been given | Any change of the setting started the reader of `gpsd` afresh | The last fix is kept |
| A fix of that second was said to be three hours old | The alert's wait was the difference of two clocks | Each copy of a note bears its age |
| A map was reminded for ever of an alert that had been cleared | The reminder asked only whether it stood | It follows the screen |

**Tests.** Two in tests/commands/notes/positions.rs.

**Cost.** A few bytes on each copy. A restart or a sleep loses the age, and the two clocks are then compared as before.
