# Two members who needed two relays stayed deaf to each other

Area: transport. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Five stood in a ring, and a sixth reached only one of them. All were live, and one got none of another's frames for as long as was watched.

**Cause.** A datagram passes two relays at most, and the first sends it along its own route. The only possible first relay had itself gone the long way round the ring. That worked for it, so nothing changed it.

**Fix.** Whoever would have been a third relay tells the first. That one stops offering its route, and challenges the peer through others, in datagrams that may take no second relay. The first echo becomes its route.

**Not built.** More relays in a row only move the fault to larger rings, and multiply what a loop costs. A count of relays in each offer goes stale when the relay's own route changes.

**Test.** `five_round_a_building_and_one_inside_all_hear_each_other` failed on 18 seeds of 48, and `all_hear_each_other_wherever_two_relays_are_enough` on 3 of 48. Both are in `stuck`.

**Cost.** One new frame on the wire. Nothing is sent while every route works.
