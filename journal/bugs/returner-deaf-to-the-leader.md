# Somebody who heard the leader only through a third waited to rejoin

Area: membership. Status: fixed.

**Found by** the fault search: seed 181008278.

**How it showed.** The path from the leader to one member is cut, and a third relays. That member hangs up and asks again a second later. It waited 17 s for a seat, and was told
that the call is cut off. In a call of three that had never regrouped, it waited 6 s.

**Cause.** The leader still heard it when it lost its seat, so it might be deaf, and got a seat only once it showed that it hears the leader. The leader asks it directly, and no relay is sought to
somebody with no seat.

**Fix.** A knock says which view its sender has. If that is the one which took its seat, or a later one, it hears some member, and that is enough.
The first try went by the view on which the request is based. A deaf member's request can pass that test, and it was seated again and again.

**Tests.** `one_who_hears_the_leader_only_through_a_third_hangs_up_and_is_soon_back` in `traps`, and `returner_deaf_to_the_leader` in `found`, which failed on six of its nine seeds.
