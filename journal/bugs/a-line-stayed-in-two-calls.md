# A line of six stayed in two calls

Area: merging. Status: fixed.

**Found by** real peers in namespaces, each in range of its neighbours only. Two lines of six did not become one call in 24 s.

The line opens two calls of three, and one votes to go into the other. That vote names a guide, and a view of the winner. The mover at the far end is two hops from the guide, and knocks take no relay.
So it asks its neighbour, who has just moved on the guide's word, and has no view as early as the named one. It could prove nothing, and was told to get a ticket. Meanwhile the winner seated and dropped it every 2 s.

**The simulator hid it:** 24 seeds of 24 merged. With no radio, every member of a small call fetches the recent chain anyway. On a radio only three keepers do. With one, 12 seeds of 12 failed.

**The mend.** A member who is asked again, after 1.5 s, for a way that it lacks, fetches those pages itself. All 12 seeds then merge, and so did all six real lines, in one run. To fetch at the first request would be quicker, but laggards often ask a newcomer once, and pages are long.

**Still so:** a datagram takes two relays at most, so the two ends of such a line do not hear each other.
