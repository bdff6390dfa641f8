# Card holders were called guests

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Logs marked card holders `guest` after a short cut, in a storm, and once the log's own device had taken a card. An alert that came with a return was a guest's. In a crowd the mark stood for minutes.

**Cause.** Whoever had shown no card yet was a guest. The log allowed 3 s, in touch or not.

**Fix.** A device with no card answers a showing with `NoCard`. Only that, or a card that is not recognised, makes a guest. Anybody else is `unchecked`, and has no mark in the log.
Older logs keep the rule by time, but mark no guest before the device had a card.

**Test.** `members_are_verified_and_no_typed_name_is`, `somebody_is_a_guest_only_once_asked_…`.

**Cost.** One small message for each showing to a guest. A real guest is `unchecked` until its turn.
