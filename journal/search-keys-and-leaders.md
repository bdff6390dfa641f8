# What the fault search found in keys and leaders

Area: testing. Status: measured.

This covers failures inside one call: a key that was late or used too long, a ballot that stalled, a
member that was slow to catch up. Any change shifts a seed's run, so a seed that stops failing proves
little. The causes have named tests, and those for the product's bugs in the second and third rounds
were seen to fail without their fix, except where that is said.

## The first round

This part was written afterwards, from the commits and their tests. The seeds and the counts were not
kept, and neither were any other options that were tried.

| Commit | What was wrong | The rule now | Test |
| --- | --- | --- | --- |
| `ad752ac` | A member that lost its seat kept one old key for one group. That assumed that a minority is dropped whole and catches up alike. Most gaps then found were pairs for which one of the two was false | Keys are kept for each pair that a view parts, over a range of views | `a_minority_hears_itself_though_only_some_of_it_was_dropped`, `companions_who_did_not_catch_up_alike_find_the_key_that_they_share` |
| `11c21a5` | A first phase that did not name a restarted voter could not win, and was waited for | Its proposer starts again at once | `a_first_phase_that_overlooked_a_restart_is_started_again_at_once` |
| | A commit was taken only from members, though only the removed might have it | A view names its commit by hash, so anybody may send it | `a_laggard_takes_a_commit_from_the_member_whom_it_removes` |
| | A restarted leaver had too few links for a quorum, and so kept its leave to itself | One link to a proposer with a quorum will do | `a_leaver_that_restarts_is_let_go_though_it_has_links_to_only_a_few` |
| | Timers that handlers had set were overwritten. Three separate waits guarded a new MLS group | The earliest timer wins. One wait, by what each member can do | none of their own |
| `b1f7f52`, `3e6b3d8` | A member whose commits could not be had needed a new seat, and so a quorum | It borrows the frame key, sealed to a key pair that is then wiped | `a_laggard_that_meets_only_a_newcomer_borrows_the_key` |
| `3e6b3d8` | A chosen view whose proposer died needed a new ballot, which restarted voters might be too weak for | Voters show their old votes, and whoever sees a quorum of them has the certificate (a *recount*) | `a_view_that_was_chosen_is_recovered_from_its_votes_though_its_voters_restarted` |
| | Members waited for a dead ballot, and outbid a live one that needed a slow disk | Heartbeats say who is campaigning | `a_promise_to_a_ballot_that_died_with_its_proposer_delays_nobody`, `a_takeover_that_needs_a_disk_of_four_seconds_is_left_to_finish` |

## The second round

At `db3d86c`, seeds 0 to 99,999 had 5 failures of `minority` and 31 slow rekeys.

### A view chosen by a member that reached nobody

"Chosen by peer 5, which reached 1 of 7 members" looked like a broken promise, and the recount was the
suspect. It was involved, but the checker was wrong.

In seed 45792 peer 5 hears everybody, and nobody hears it. The leader hangs up and hands over to peer 6,
who is also hanging up. So the voters, who have not yet missed peer 5, rank it first and show it their
votes. It has a quorum of them 0.1 ms before the proposer does. All seven members had voted, six of them
on the large side. The checker took the first holder of a certificate for its chooser, and took a one-way
split for a full one. That was sound while only a proposer could count votes.

| Option | Verdict |
| --- | --- |
| A member without a quorum does not recount | No. The view is chosen whoever counts, so it is no safer, and a frozen call loses its way out |
| Judge the proposer, not the counter | No. A proposer's dying or going deaf after it has sent does not make a majority's votes wrong |
| **A path toward the counter counts, for a member whose vote for that view was on disk** | Chosen. A full split is judged as before |

All five seeds were recounts across a one-way split. So was 92175, which failed only at `c1fe507`. With
that commit's product and the new checker, its three seeds pass.

### Slow rekeys that were not slow

The first guess was a stalled takeover, since the message reads "did not change to view 12's key for
3389 ms". But in seed 6583 the peer had that key 10 ms after the commit. Six seconds later it went *back*
to the key of view 9 for a few frames. Listing the first and last use of each key showed it at once.

Two members stay companions for 10 s after both are seated again, but stop sending under the old key
after 1 s. That limit held only while both had seats. When one was dropped a second time it fell away,
and the oldest shared key came back into use. The tests had parted each pair once.

Now a view that parts a pair anew ends their earlier companionship. A delay before ending it was
considered, for a pair that is parted again before one has the new key. It was not needed for any seed:
the new parting covers every key of the last 3 s. This one change cleared 28 of the 31 seeds. Two of
those were traced (6583, 4327).

| Seed | Cause | Rule | Why it was missed |
| --- | --- | --- | --- |
| 4715 | A joiner has no quorum before its seat, so for 3 s it took itself for a former minority. It kept old keys for a member whom its majority dropped, and used one 2.5 s after it was replaced | Nobody is cut off before having had a quorum | The media tests never said that a joiner lacks one |
| 24065 | Only one member could hear the laggard, and had just rejoined. Newcomers are asked last, as they may lack old commits, so it first asked all the others, with a growing wait: 3.6 s | Those who hear us are asked first | It takes a one-way split whose only bridge leaves and returns |
| 15391 | The same, but the laggard was dropped before it had a link to the bridge. It knocked only at members and the dropped, and at the source of the last packet that it could not open, for which other newcomers compete | It also knocks at the last two who left | The same |

The first test for 15391 passed without any fix, because a newcomer knocks at the dropped at once. The
first fix was wrong too: it tried a leaver only when there was no stray packet.

## The third round

At `7ff77a7`, seeds 0 to 99,999 had no failure of `minority`. Ten were gaps or rekeys in one call that
were not put down to thin uplinks. One was 15391, above, and two more were mended.

| Seed | Cause | Rule |
| --- | --- | --- |
| 74804 | A takeover finished a step whose commit had died in a mass restart, so nobody had that view's key. Then the call froze. The two who held the last key stopped using it after 1.5 s, and were silent for 11 s, though a side without a quorum may talk on | The clock of a member's last key does not run while it has no quorum. The removed still get nothing |
| 19043 | The last member hung up, joined again and kept its seat. Its signed leave stayed on its own agenda, went to an heir with a handover, and put it out 1.8 s later | Taking a leave back takes it off the agenda. A copy that another holds is still valid, and costs one rejoin |

These were **not mended**. The last three stopped failing with other changes, which proves nothing.

| Seed | What happens | Why it was left |
| --- | --- | --- |
| 15598 | A speaker's disk takes 250 ms a sync and serves two calls. It saves a returner's view 850 ms late, and may not use that key before: 760 ms | The remedy is to speak before saving, which changes promise 3's rule |
| 88261 | Nobody has a view's key, as in 74804, but there is a quorum. With capped uplinks the new group takes 2.5 s: 1,080 ms | Talking on would only turn the gap into a late rekey. A quicker repeat of proposals was considered, but its test passed without it |
| 25439, 94865 | A member is dropped while it talks to one who does not count itself among the minority, and its new seat takes half a second: 520 and 560 ms | Keeping old keys for any dropped member in earshot would undo the rule that a majority shuts the dropped out at once. Trusting links younger than 1 s was tried, and changed neither seed |
| 88332 | A member is dropped just after a heal, and a new split delays its seat: 700 ms | Not traced further |
| 55490 | A member back from a cut got a borrowed key 325 ms after it got the view: 680 ms | Not traced further |
| 49759 | A leader's votes had to come through a relay, and another member recounted them 1.5 s later: a rekey of 2,150 ms | Not traced further |

At `1426d7d`, the 12,443 seeds of up to 12 peers from 400,000 to 413,999 had two failures of `progress`
and one gap. In that one (411000) a speaker under a one-way split got a view 730 ms after its listener.
It was not traced.

## A leader that gets only short packets

With a path of 600 bytes the leader's heartbeats arrive, and no request or proposal does. It blocked
every join for ever. That is below the 1,280 bytes that are promised, and the search does not go there.

| Option | Verdict |
| --- | --- |
| Suspect a leader when a wish waits long | No. [A wish may wait rightly](leader.md), and only its sponsors know of it, so no majority would agree |
| Pad heartbeats to full size | No. It multiplies the traffic of a silent call |
| **The leader finds out, and says so** | Chosen. A sponsor names an overdue request in a short message, and only the leader can tell whether it holds that back or never got it. A proposal that nobody answers is the other sign |

The flag is one more handicap in the ranking, so the handover and takeover are the usual ones. A member
never reports its own request: the replaced leader would otherwise depose each successor. In a call of
five at 10 ms, a leave that the leader could not propose was committed after 1.4 s. The test also demands
that the next join takes under 0.5 s. It was not run against the code without the fix. The member on the
narrow path still cannot follow views.

Time to be on the air in the simulator, p50 / p99 in ms, seeds 1 to 3. "After" has all of these changes but
the knocks at leavers, and other changes of the same hour. The leader's flag alone changed no figure.

| Scenario | `db3d86c` | After |
| --- | --- | --- |
| `busy_call` | 178 / 250, 177 / 245, 175 / 269 | 178 / 250, 178 / 247, 175 / 259 |
| `leader_lost` | 183 / 448, 188 / 511, 184 / 445 | the same |

## False evictions in `small_calls`: explained, and not cured

One run with real processes had two. The simulator has them in 14 of seeds 1 to 60: 18 evictions by 15
views. The search never showed them, because they break a scenario's bound and no promise.

All 15 views were finished late, just as a frozen call got its quorum back. The pattern is that a member
is really away, and its drop is rightly proposed. Within that round trip a second fault takes the quorum.
The first member comes back, and waits for seconds in the frozen call. When the quorum returns, Paxos has
to finish the drop, and by then its subject has been reachable for over a second. In 9 a quorum had
already voted (a recount), and in 6 the step was adopted. The subject had a new seat within 0.2 s, except
once, when the view left a lone restarted member, who regrouped.

| Option | Verdict |
| --- | --- |
| Do not finish a stale drop | Unsafe. It may have been chosen, and a restarted voter cannot prove that it did not vote |
| The proposer of a drop votes last | Not built. It helps only where the proposal reached nobody, and adds a write to the drops that joins wait for |
| Date a drop by its votes or its proposal | Not done. It is arguably the truth, but it would loosen the measure of a required bound |

So the figure stands, and the report now says when each such view was proposed. The real run's records
are gone, so it is only likely that it had this cause.

## Not reproduced

In [a soak with real processes](real-machines.md#the-soak), a listener missed 660 ms of a speaker who was
just back from a 2 s cut. In the simulator the longest gap was 200 ms, both in 60 runs of 400 s of that
scenario and in 100 runs of 200 s with 12 members and 2.5 faults a second, half of them cuts of 1
to 3 s. It may have been cured since, or may need a real machine's stalls.
