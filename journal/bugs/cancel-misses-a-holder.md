# A cancelled alert comes back with a holder who missed the cancel

Area: messages. Status: fixed.

Still open. A tester (a model) found it.

**How it shows.** A holder is away for the cancel, and everybody who has that goes off shift. The holder then alarms the new shift.
A sender with an empty disk is likewise given back an alert that it has lost, though it has since cancelled a later one.

**Cause.** A cancel goes only to those who had a seat, or who show the alert. Nobody who is present knows of it.

**Why it is left.** Without an overlap of shifts, it cannot be told from an alert whose sender is lost, which must be passed on.
With one, cancels could be handed to every newcomer. That was not built: nothing would say when to stop.

**Test.** `a_returner_alarms_no_new_shift_with_a_cancelled_alert` is marked as expected to fail.
