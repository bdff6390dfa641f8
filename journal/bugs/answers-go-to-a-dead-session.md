# An order's answers go to its sender's dead session

Area: messages. Status: fixed.

**Found by** [the search](../ninth-release-search.md) with deputies, on seed 7000000271201340, and traced by a model from the code and the packets' times.

**How it shows.** The sender restarts on an old disk. 20 s later its count still lacks six answers, which a gatherer holds. It is never falsely complete.

**Cause.** The gatherer's route stays on the sender's earlier session with an introducer. A session always counts as present, a tie keeps the old route, and the check comes every 20 s.

**Fix.** When a device turns up on a new link, each older link to it that a route counts on is asked at once whether it is still there. That costs one letter if it is. If not, the route is lost after four tries, in about 3 s, and the answers go by the new link.

The first guess was to drop the older session at the introducer. It does that already: the dead session is the one that the *client* keeps.

**Test.** `a_sender_on_an_old_disk_gets_the_answers_again_though_its_old_session_lingers`, which failed without the fix. It replaces a test that rested on that one seed.
