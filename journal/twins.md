# One identity on two devices

Area: membership. Status: decided.

Two devices with one key each took the other's seat for a stale life of their own, and asked for it back.
That made 18 views a second, and nobody was told.

The members cannot tell a twin from a restart. The one who loses its seat can: a request must name a view
no older than the seat that it replaces, so no earlier life could have made it.

| Option | Trouble |
| --- | --- |
| The seated one wins, while it is in touch | Every restart would wait to prove its old life dead |
| The displaced one gives way at once | The winner is never told, short of a new message passed on by members. It also gives way to a twin that has since died |
| **The displaced one takes the seat back once, and gives way the second time** | Three views, where one would do |

Only the last was built. It adds nothing to the wire, each device sees for itself that it was displaced,
and the second time shows that the twin is alive. The later comer stays, which suits somebody who picks up
a spare tablet. It suits a thief too, so the warning says to revoke the card.

The first version let both give way: a last request from the one that had gone put the other out. The first
guess was that it had been signed on a member's word of a newer view, before that view was seen. The real
cause was simpler: the work that noticed the twin went on, after the end, to sign and send a request.

The guess is possible too, so it is guarded against. A device that knows of a twin asks only on views that it
has seen, and does not give way while a request of its own could still be seated. Forty seeds on slow, lossy
links pass with and without those two guards, which rest on reasoning alone.

A peer that is `up` returns to its channels by itself, which would begin the fight again every ten seconds.
The one that gave way therefore keeps off that channel until its person asks.
