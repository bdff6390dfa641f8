# Views that change nothing

Area: membership. Status: decided.

## The problem

A revoked tablet restarted in a call of two, which cannot expel it. The other member then committed 200 views a second, all with the same list, until the log had turned over.

The restarted member's offer to break a tie made the leader start a first phase. A ballot with promises was always finished by a view, so that nobody
was left with an open promise. But the revoked device's request was refused, so the view was empty, and the same began again.

That trigger is one of many: anything that outbids a leader in every view does the same.

## The rule

A view is *idle* if its step has no change, no ticket and no new leader. **No idle view follows an idle one,** unless it renews a leaf or founds the key.
The first is allowed, since it gives the leader its round 0 back. After that the leader keeps its promises, and proposes under them when
there is something to change. A member that has only promised to that leader, and has voted for nothing, stops waiting for the ballot. It knows as much as in round 0.

## What else was considered

None of these was built.

| Option | Why not |
| --- | --- |
| Ignore a revoked member's offer | It mends one trigger |
| Withhold the view, and change nothing in the voters | Their open promises time out, they depose the leader, and the loop goes on through changes of leader |
| Back off between idle views | It still has no end, and needs a timer |
| Count a new leader as no change | A dead leader could then not be replaced after an idle view, and the candidates would duel |

So a leadership that goes back and forth is not bounded by this rule. It takes a handicap that comes and goes, and is as fast as that.

The tests are `a_leader_that_is_outbid_in_every_view_makes_one_idle_view_and_still_leads`, which needs no revocation, and
`views_rest_when_a_revoked_member_restarts_in_a_call_that_cannot_expel_it`. [The search](crowds-that-vanish.md#what-it-costs-elsewhere) showed no cost.
