# Bugs that the checks found, and why they were missed

Area: testing. Status: measured.

The five founding scenarios passed as soon as they could run, with most of the bugs below
already in the code. They found none of them. What did was, in order of severity: a critic who read the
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
| A link that had once found a relay kept it, though the direct path worked, and went deaf when the relay left | A direct path that answers always wins | search, `small_calls` |
| A member back from a long pause waited a second for a commit that had expired everywhere, because others did have the key | Give up after 150 ms and three round trips, unless uplinks are thin | `small_calls`, in one real run |
| A restarted member that was seated and named leader in one view still ranked itself as keyless, and handed over to a paused member whom it had never heard. Every change then waited half a second | It looks again once it has the key, and an heir must have been heard | the same place in `small_calls`, in one run of three |
| A stranger's junk filled the socket that audio waits in between beats | Audio stops waiting during a flood | the check from outside |
| A newcomer threw away the view that it had fetched if its ticket was replaced meanwhile | It believes all whom any of its tickets named | trap test |
| In a small call with churn, nobody still held a laggard's view, and it waited 2 s to take one on trust | Joiners get a few older steps, and the wait is shorter | `small_calls` |

## Abuse

| Bug | Fix |
| --- | --- |
| A former member could fill the guest list by knocking under new incarnations, and so block every join | Three guests a device, and the stalest gives way |
| A guest could fill the shelf of keyings, or the buffer of early messages, for good | They expire, and a peer with a quorum keeps only members' |
| One person could expel anybody: regroup alone, expel there with a majority of one, and come back, since merging united the bars | The bars are put to the people of the call that goes on |

The last departs from the starting design, in which a merge enforces both calls' bars. A call that
kept its quorum would then have been changed by a minority.

## What the search found later

Numbers are seeds, at the commit before each fix.

| Bug | Cause | Why it was missed |
| --- | --- | --- |
| Two successors never merged (158, 3585, 1969) | Only those listed as missing were scouted, only the loser of a merge could start it, and only listed devices were believed | Tests split a call in two, so each side listed the other |
| After five regroups nobody could find the call (1010) | The list of ancestors dropped its oldest, the original, whose gate all relatives use | Needs a lone member restarting five times |
| A successor was hidden from knocks (2407) | The peer still held the old call as a leaver, and the first call to open a knock took it | Needs a hang-up in a frozen call, then a join of its successor |
| A joiner was led into a dead successor (1465) | Leavers and members with no quorum redirected too | No test had a deserted successor |
| A restart in mid-move gave a peer two live calls (1770) | Both records were restored as the person's own | The window is about 3 s, and only in regroups |
| Joining a call that was on trial never showed it (689) | `join` kept the hidden part | Needs a hang-up within a follow |
| A follower killed before its first write froze the successor (1557, 5639, 6429) | Only a successor with a quorum was offered, and this one needed that follower's vote | A window of one round trip |
| A dead successor stayed on offer (2955) | The first offer was kept, and a failed follow was never offered again | Tests had one successor |
| Mergers had no ticket for the winner (1322, 4914) | Newcomers got only the successor's own ticket, and the wrong one was chosen after an expulsion | Mergers in tests were all dropped members, who need none |
| Inherited addresses were lost in a restart (14965, 26762) | They were copied after the first write, and not saved | Needs a death just after a move |
| An old disk never found members who had moved (6142, 4278) | Their packets reached it, but it knocked only at saved addresses | Moves and old disks were tested apart |
| A joiner among members with no quorum waited in silence (1132) | "Proceed" from them was no refusal, so nobody fetched a fresh ticket | The joiner has to be listed already |
| A new MLS group left members deaf for 600-900 ms (1025, 4483, 7890) | It was founded before the keyless had asked, or while another member had the key | Blackout tests restart everybody, so all have asked |
| A rekey took 2.1 s (4300) | A vote for a vanished proposer was reported to the leader only after a wait that grows with the round | Needs the proposer paused with its certificate, and the leader back from a split |
| Frames were played twice, in 1% of seeds (20180) | On a request for an older key, the speaker resent frames from before the listener's seat | A fresh regression. The slice in `cargo test` passed |
| A view was decided twice (20230) | A leaver that has forgotten the call is an empty disk. With one old disk in a call of two or three, that is past the design's limit | The generator counted only disks that it had spoiled. Now narrowed: a process recalls the last view of an ended call. NOT closed across a restart (21483) |

A wrong guess: I let a blank joiner vote for a member behind its ticket, and let a restarted member
invite from its saved secrets. That cured one stall (8099), and the next 5,000 seeds had four forks
for two. Both were taken back; the stall remains. Saving ticket secrets also cured mergers who had
restarted (8047), but broke the rule that no call secret is on disk, so it was removed again.

### In the lab itself

| Bug | Cause |
| --- | --- |
| A seat was credited to the wrong life (4137, 10443) | The checker guessed from the time of the proposal. Each life now records its incarnation |
| A device that never learned of its first seat counted as restarted (8755) | It is still marked blank |
| A peer was placed in a call that it was leaving (6090, 9914) | Any saved view set its home, and a hidden call's end was not noticed |
| A successor's health was counted for its parent's rekey (5886) | Health was kept for the name, not the id |
| Old tickets were only for a successor that no disk held any more (4873) | |
| "View taken on trust" never ran | No episode replaced a majority while one member was away. Now in 2.6% of seeds |

## What the pattern says

Nearly every fork and freeze involves expulsion. It is the one change that turns a voter hostile
while its vote is still wanted, and each defence against that was a special case in the quorum. The
rules that survived are the blunt ones: one expulsion a step, no promises to its subject, and never at
round 0.
