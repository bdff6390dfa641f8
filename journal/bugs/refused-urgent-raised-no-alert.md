# An urgent press that was refused raised no alert

Area: messages. Status: fixed.

**Found by** a tester (a model), as a lead from reading.

**How it showed.** Urgent named a call that had just ended. Nobody was alerted. The page kept the duty, and would have raised the alert at its next reload, however late.

**Cause.** Only one refusal, for want of a seat, raised the alert.

**Fix.** Every refusal does, and says so.

**Test.** `an_urgent_press_that_is_refused_still_raises_its_alert`.

**Cost.** `talk --urgent` with a misspelt call alerts every call, as `alert` does.
