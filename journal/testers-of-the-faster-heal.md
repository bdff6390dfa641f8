# What testers found in the faster heal, and the fixes beside it

Area: testing. Status: measured.

Three testers, all models that had written none of the code, ran unchanged programs as separate processes: `e15eb83d`, a later build, and `b0ae8d40` from before the changes. Each find showed at least twice, and not with its trigger left out. Causes are by reading.
[A reviewer](judging-the-faster-heal.md) judged the same changes from their code. *Mended* is the word of whoever fixed it.

## Votes, stays, lists and counts

Only the first find was new since `b0ae8d40`.

| Find | Now |
| --- | --- |
| Somebody who had left a team before an order made it complete for those who never got it | [Mended](bugs/counts-after-the-last-tester.md) |
| Yeses who hang up and rejoin forget the noes, so two of five expel | [Mended](bugs/rejoining-forgot-the-noes.md) |
| `vouch` said "Saved" for the outcome of the next `vouch` | [Mended](bugs/vouch-took-the-next-outcome.md) |
| One returner has everybody await those who dropped out with it, however long ago | [Mended](bugs/returner-awaited-the-long-dead.md) |

**What held.**

- Too few never expelled in 30 rounds of drops and restarts, or in 44 of merges. Eight rounds awaited the long dead, and five of 24 with earlier noes showed the second find.
- 35 rounds of hang-ups behind splits, with 2 to 10 peers, leaked, lost and miscounted no text.
- Returns after a cancel, an expulsion or a revocation passed `log --verify`, in 20 rounds of 9 to 13 peers.
- Four runs with a restored or forked `calls/` kept all notices and deeds.
- Once each: a revocation and a closing during a sheet of 3,000 rows and during a walk-in; a count after the sender's old disks; the limit of `talk`; a muted channel's text.

**Leads,** each seen once.

- After a merge, crashes and old disks in turn, the call was not whole in 15 s. Twelve reruns passed.
- Three of 21 mixed rounds raised alarms. One counted a text for a member who was killed just then, and never printed it; two reruns passed. One needed a regroup. One listed a reader as away, which is probably right.
- A closing makes a waiting `vouch` blame the walk-in's network.
- If one of three teammates has acknowledged an order, and all three are moved, the sender alone completes the team. That may be the intended exception.

**Not run:** joined copies of bars, backups of 0.8.0, calls of 14 to 31, and radio gateways.

## Heals and partial cuts

The tester found no regression, no lost data and no leak. These three show on all three builds.

| Find | Now |
| --- | --- |
| One deaf member has the rest depose their leader every 2.6 s | **[Open](bugs/deaf-member-keeps-views-coming.md)** |
| A text takes 10 to 21 s to a member behind one bridge | **[Open](bugs/text-is-late-behind-one-bridge.md)** |
| A returner in reach of one member waits up to 28 s for its seat | **[Open](bugs/returner-with-one-door.md)** |

**What held.**

- 24 recorded rounds under faults showed only known issues. No nonce repeated in the 14 that were checked.
- Calls of 4 to 28 healed among kills, restarts, pauses, hang-ups, moves and joins. Nobody who was expelled or revoked heard a speaker afterwards.
- Texts, alerts, roll calls, rings and revocations took 0.6 s at most, with and without talk.
- Killing the leader and its heirs dropped nobody else. Talk that paused and resumed around faults lost 220 ms at most.
- Eight stories of `checks/networks` passed.

**Leads.**

- A cut between two talkers in a call of 14 gives gaps of 340 to 720 ms, before the changes too. In a call of six, a cut both ways now costs about 25 ms more.
- With stalls of 120 ms, a talker behind one bridge goes unheard for 4 to 9 s, before the changes too.
- When the leader and its heirs go deaf, they are dropped, seated and dropped again, for up to 8.5 s. Healthy members may say `cut_off`, and `in_touch` can outnumber the list. That is older too.
- Once, a text had not reached a bridged member after 40 s, around its drop and return.
- Single gaps between returners: 780 ms at a move, and 920 ms at a partial heal.

**Not run:** power cuts, orders, splits behind NATs, and calls of over 40. The only loads on the processor were stalls and shared cores.

## The fixes for old disks and for guests

The first three are holes in those fixes, and **the rest are new with them.**

| Find | Now |
| --- | --- |
| After a recovery or a regroup, a card holder lifts its own tip | [Fixed](bugs/recovery-lifts-a-tip.md) |
| A leaver whose disk is from before a recovery still reads a later text | [Fixed](bugs/recovery-proves-a-leavers-old-disk.md) |
| A second deputy's old assignment gets past guests who are alone | [Fixed](bugs/second-assignment-gets-past-guests.md) |
| After a blackout, a bare majority that regroups declines its own texts | **[Open](bugs/restarted-reader-declines-a-text.md)** |
| So does a member who restarts through a merge | **[Open](bugs/restarted-reader-declines-a-text.md)** |
| Guests who are alone refuse somebody whom a deputy has assigned again | **[Partly fixed](bugs/guests-refuse-a-new-assignment.md)** |

**What held,** mostly once each.

- The plain leaver on an old disk read no text, in calls of three and five. Intact members got theirs after one or two recoveries.
- Guests kept the excluded out through a move, a closing, blackouts after a drop, and a new card holder.
- In three heals of ten with paused speakers, no revoked or expelled returner heard anything, and everybody else heard.
- On paths of 576 bytes, 16 heals of 5 to 14 peers took 2.1 s at most.
- Three upgrades from 0.8.0 in mid-call kept a waiting text, an alert and a revocation.

**Leads.**

- A guest who hangs up and rejoins [forgets its tips](bugs/late-guest-lets-the-excluded-in.md).
- Twice a card holder was not seated among guests within 25 s of their blackout or regroup, which is probably [known](bugs/guests-alone-are-not-found.md).
- Two of three mixed rounds raised alarms about texts, on the build from before these fixes too. They were not traced.

**Not run:** whether a late bundle carries sound from before a newcomer's seat; walk-ins who are vouched for again; tips through merges; and calls of over 14.

## The last tester

It had `298924f2`, and found no regression. Its two finds are [a leaver of whom guests are not told](bugs/guests-are-not-told-of-a-leaver.md), which is open, and [a revoked teammate's answer](bugs/counts-after-the-last-tester.md), which is mended. No tester has tried that mend.

Its leads are on `b0ae8d40` too. A complete count reopens when its team is moved, and awaits somebody who had left before the order. And a leaver whose disk is two recoveries old is told *cut off* beside the live call, and is not back in 25 s, in 4 runs of 4.
