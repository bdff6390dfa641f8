# A position that had reached nobody was not sent again

Area: messages. Status: fixed.

**Found by** a tester (a model), as two leads.

**How it showed.** A move in a dead spot was not sent on return, and after a closing restarted members waited 52 s for a position.

**Cause.** A position counted as given once it was written. Only a seat of a later view made it due again, and a call's successor numbers its views afresh.

**Fix.** It is due whenever a seat is in touch that has not been so since it was sent. A seat is named by its call too.

**Test.** `a_move_in_a_dead_spot_is_sent_on_return`.

**Cost.** Where links come and go, somebody who stands still sends as often as somebody who moves. A fix of over two minutes still goes only with an alert.
