# Members who had moved took 17 s to find each other after a blackout

Area: networks. Status: fixed.

**Found by** the fault search.

**How it showed.** Eight of ten had changed address, with no LAN to ask, and all restarted. The closing came 12 s after the last was back.
Side calls had hidden it, since their greetings spread addresses.

**Cause.** In a call of over nine a seeker tries one door a turn, and every other turn the leader's. So it took 8 s to hit
one of the two who had stayed put. Those then named the hub only by its seat, and the seeker's address for that was stale too.

**Fix.** A restarted member whom nobody has answered for 1.5 s knocks at every door, once. A member without a quorum tells one who has
known it for as long where it hears the leader, once.

**Test.** `moved_before_a_blackout` in `found`.

**Cost.** One knock at each member, and one message for each pair that has met, in a blackout that lasts.
