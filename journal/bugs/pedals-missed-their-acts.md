# A pedal lost its press, and an alert's button its alert

Area: equipment. Status: fixed.

**Found by** a tester (a model), with a stand-in for a Linux input device.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the pedal held, a brush of Space ended the press, and the other way round | Any release ended any press | A press knows which of the two hold it. One that has been cut off ends at any release, so a jammed pedal blocks nothing |
| After **Pick** for the talk key was given up, the alert's button became the talk key, and raised nothing | A pick lasted 20 s, whatever the page did | Closing the sheet ends it, and no pick for talk takes the alert's key |
| A hold of 4 s raised nothing, if the plug was out for its start or the kernel's queue overflowed | Only a key's going down was heeded | A repeat begins a hold too. A device that sends no repeats still needs a second press |

**Tests.** `a_press_lasts_while_either_the_screen_or_the_pedal_holds_it` in `muster-voice`, and the pedal's test in `web/tests/settings.test.js`.

**The third fix made a bug,** which the next tester found: a long press that picked the alert's key raised an alert, by its repeats. That press now counts as spent.
