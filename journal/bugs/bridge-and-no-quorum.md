# A call with a bridge froze after a restart

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes, as two faults.

**How it showed.** The member at a tunnel's mouth restarted, between seven and seven, and all stayed cut off. And after a blackout no call closed if its members needed a bridge.

**Cause.** The links seek a bridge only between lives that know each other, and only while somebody is thought to be in touch. Everybody else is brought back by the next view, which takes a quorum.
After a blackout, lives that cannot knock at each other never even learn each other's keys. A search also left out a restarted bridge, as having had it by a multicast that it could not open.

**Fix.** Whoever hears a member that its hub's bulletin has lacked for a second introduces the two, and is their relay. Each signs for its own life, since a former member could otherwise pass for anybody.
Behind a relay, the member is introduced to that relay, which does the same.

**What failed.** At first the bridge stopped as soon as there was a quorum. That was a bare one, whose proposer had no way to its last voter. Having every search try the hub as a relay changed the luck of unrelated scenarios, and was taken out again.

**Test.** In `stuck`: `a_call_goes_on_when_the_only_bridge_between_its_halves_restarts`, `a_call_through_a_tunnel_goes_on_after_a_blackout`, and the two after it. They failed on 74 seeds of 76.

**Cost.** Two new messages. Each introduction takes six small ones and two signatures. A newcomer of an unfinished vote, whose signature a closing needs, is not introduced.
