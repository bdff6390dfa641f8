# Renewing leaf keys

Area: secrecy. Status: decided.

Only the leader committed, so a follower kept its leaf key for as long as its seat. A removed member's
last epoch and one stayer's leaf key, taken 200 changes later, gave back all 201 erased secrets.

| Option | Why not |
| --- | --- |
| An MLS update proposal, committed by the leader | It blanks the member's path, so every later removal is larger |
| A new seat, which needed no new code | 25 KB for each member at 60, and a moment without the key |
| The member sends a commit, and the leader proposes it | A commit is good for one view, so in a busy call it may always come too late |
| **The leader hands round 0 to the member** | Chosen. Handover existed, and was model-checked. It costs the waiting changes one view |

Only the last was built. It first ran every ten minutes, and the test of an idle day failed: two
people who said nothing made 300 views, and their records grew with them. But the attack needs an
epoch from the leaf's lifetime, which only a former member has. So the clock now starts at the first
departure that a leaf sees, and a call that nobody leaves makes no views.

That gives up healing from a thief who read a member's memory once and only listens. Such a thief
also has that incarnation's link and seat keys, which no commit replaces.

## Link keys are not renewed

The plan was to renew them with the leaves, when frames for laggards were to go under a key of the pair. They never do.
A frame is sealed under a view's key or a drawn one, and a key that is handed or lent is sealed to a key pair that is soon
wiped. So a stolen link key and a tape give past lists and tickets, and no audio. Renewal would need a handshake, or a new
seat, to hide lists that the stolen device has on its disk anyway.
