# A talker that woke was held for a second

Area: transport. Status: fixed.

**Found by** the fault search.

**How it showed.** A paused member woke, was reseated, and stayed mute for 620 ms more, on links with no radio.
It made the search's slice fail on some rolls of its dice.

**Cause.** Its backlog looked like bundles that had waited in a queue. It had been dropped, so nothing
followed, and that silence counted as speech lost to a full radio.

**Fix.** A full radio passes something. No limit begins from a stretch in which nothing at all came.

**Test.** `woken_talker` in `found`.
