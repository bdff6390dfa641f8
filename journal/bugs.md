# Bugs that the checks found, and why they were missed

The five founding scenarios passed on the first day that they could run, with every bug below still
in the code. They found none of them. What did was, in order of severity: a critic who read the
protocol and wrote a failing test for each doubt, the fault search, and scenarios with more churn.

## Forks

All were found by reading, and then shown by a test in `crates/membership/src/tests`. The search could
not have found the first four, because its peers never lie. The model check could not, because it
models the quorum rule and not the messages.

| Bug | Fix | Why it was missed |
| --- | --- | --- |
| A proposal skipped its checks if it named the receiver as proposer. The sender writes that field | Skip them only for a message from ourselves | It was a shortcut for speed, added after the trust argument was made |
| A leader that had handed round 0 away could use it again, or hand it to a second heir | No step at round 0 may expel the leader | Handover was designed for a leader that hangs up, and then reused for one that is expelled |
| A member whose expulsion was chosen could collect promises, add a false report of its own, and get a laggard to accept. The next honest takeover then adopted the laggard's report | Whoever accepted the expulsion promises that member nothing | The first defence had voters refuse such a proposal. That protects the ballot, and not the next one |
| A report that was ignored as untrustworthy still counted as a disk that remembers | It counts as blank, or else it is heeded | Two rules that were each safe alone |
| A lone member that restarted was "every member", and so a quorum | Rule 2 needs two members | The rule was checked for n from 2. A panic in the search showed it |

## Calls that froze with everybody present

| Bug | Fix | Found by |
| --- | --- | --- |
| Two expulsions in one step, in a call of four: neither subject counts, so there is no majority, and everybody has accepted the step | One seated expulsion a step | reading |
| Two accepted steps that each expelled the other's reporter cancelled out | Doubt is cast in order of ballot, and only matters where a doubted report would decide | reading |
| A death in mid-expulsion left a call that could decide nothing, yet showed as live and refused to regroup | The subject of an accepted expulsion counts toward no quorum in the status either | reading |
| A fetch of 300 commits pushed the chain itself out of the link's queue, on every retry | Past 28 commits, jump and take a new seat | trap test |
| A candidate dropped its campaign as needless after others had promised. The leader yielded to it, and it began again every 1.2 s | A campaign with a promise is finished | search |
| A joiner hung up and forgot the call while its request was in a ballot. The step was adopted later, and gave a seat to nobody | It lingers until a leader with a quorum has had time to act | search |
| A round trip was measured across a five-second pause, and every timer scaled with it | The link discards such samples | search |
| Time was cut to whole microseconds, so a timer could be due for ever at the present moment | Round up | search, in 9% of seeds |

## Deafness under a healthy list

| Bug | Fix | Found by |
| --- | --- | --- |
| A returner sent under its old key to everybody listed as dropped, so a leaver's key stayed in use for up to 10 s | Only to those whose link worked all along | `busy_call` |
| Members seated by an adopted step waited a second for a Welcome that had died with its proposer | Give up as soon as nobody in touch has the key | search |
| A peer that was heard but heard nobody was dropped, and at once seated again on its own knock | It must first show that its link works both ways | trap test |
| A member that had moved to a successor still counted toward the old call's quorum, so the rest saw no offer | Its heartbeat says that it has gone | search |
| Only a successor's founder knew where to look for the original call | Followers bring their addresses and tickets | trap test |
| In a small call with churn, nobody still held a laggard's view, and it waited 2 s to take one on trust | Joiners get a few older steps, and the wait is shorter | `small_calls` |

## Abuse

| Bug | Fix |
| --- | --- |
| A former member could fill the guest list by knocking under new incarnations, and so block every join | Three guests a device, and the stalest gives way |
| A guest could fill the shelf of keyings, or the buffer of early messages, for good | They expire, and a peer with a quorum keeps only members' |
| One person could expel anybody: regroup alone, expel there with a majority of one, and come back, since merging united the bars | The bars are put to the people of the call that goes on |

The last departs from the starting design, in which a merge enforces both calls' bars. A call that
kept its quorum would then have been changed by a minority.

## What the pattern says

Nearly every fork and freeze involves expulsion. It is the one change that turns a voter hostile
while its vote is still wanted, and each defence against that was a special case in the quorum. The
rules that survived are the blunt ones: one expulsion a step, no promises to its subject, and never at
round 0.
