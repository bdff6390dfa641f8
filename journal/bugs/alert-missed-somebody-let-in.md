# An alert missed somebody who was let in

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A member who doubted a guest raised an alert, and its device died. The guest was let in. Four members held the alert, and none gave it.

**Cause.** Each copy names whom its author shuts out, and holders skipped those for good. The doubted were on the same list as the banned.

**Fix.** They have a list of their own. A holder passes the alert to one of them once the view shows a Let in by a member whom the author had not named.

**Test.** `an_alert_reaches_a_member_who_is_let_in_after_its_sender_has_gone`.

**Cost.** No bytes unless somebody is doubted. If the people lift a *ban* after the author has gone, that device still lacks the alert.
