# An alert stayed with somebody who could not take it

Area: messages. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** The only other live member of a frozen channel had left it. An alert there reached nobody, and never went to its sender's other channel.

**Cause.** A device that is hanging up keeps its seat and stays in touch, and that counted as reach.

**Fix.** After 5 s, only a receipt from a person who is in touch holds an alert back.

**Test.** `an_alert_does_not_stay_with_somebody_who_is_hanging_up_on_a_frozen_call`.

**Cost.** It also spreads if all its readers have full disks. The leaver is still shown as in touch.
