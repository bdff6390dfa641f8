# An alert that was raised in no call was never logged

Area: log. Status: fixed.

**Found by** a tester (a model), who left the only channel, raised an alert and cancelled it.

**Cause.** A row needs its call's name. Such an alert is kept under an empty title, which is no name, so both the row and its recovery were skipped in silence.

**Fix.** Every title gives a name. These rows stand under `No call`, with an id of zeros.

**Test.** `an_alert_in_no_call_has_its_rows`.

**Cost.** An alert that later goes to a call has a row there too, as one in two calls has.
