# Open: a ticket's holder is not told when only a dropped member answers

Area: merging. Status: fixed.

**Found by** the fault search: seed 181005192.

**How it shows.** All but one leave a call, and drop that one. Then they ask to join again with old tickets. Nobody can give them a seat, and three of them are not told so for 19, 57 and 104 s.

**Cause.** A device that its own view does not list answers every request with a wait, and never with a refusal. So the holders are answered, and have no quorum's word. The lab's people change between two old
tickets every 500 ms. Why their own clock for being told does not run out was not traced.

**Test.** `nobody_but_the_dropped_answers` in `found`, marked. It fails on its own seed only.
