# Waits for a seat, after the hub

Area: membership. Status: decided.

After liveness, knocking and spreading were rewritten for shared radios, about 2% of the search's seeds
broke `progress`. Of 176 such seeds at `a1a4dd1`, 82 had more than 12 peers and a radio; those were not
examined. The 67 with at most 12 peers were replayed, 45 still failed, and about 30 of those were read by
dumping every peer's view of every seat at the end of the run. There was no common cause.

## Fixed

- **An entrant could read only the old leader.** Links open with no handshake, so both ends must open
  one. An entrant opened one to the leader of the view that it had fetched. If that leader died or left,
  and the guide went too, the new leader's certificate was unreadable, and the entrant waited out its
  guide: 1.8 to 1.9 s to be on the air, twice in the 394 entries of `leader_lost`. It now opens links to the four
  most senior members as well, which sends nothing. One traced entry went from 1,929 to 510 ms, and the
  slowest of the whole scenario (seed 1) from 1,905 to 494 ms. Its p99 was 458 ms before, and is 459.
- **A sponsor was believed for ever.** A thief with a former member's disk answers "I have a quorum, and
  will seat you". A seeker of a call that had been closed then never counted as stranded, although the
  successor answered too (seeds 1002745, 1003880, 1004172). Now, once a relative with a quorum answers, a
  sponsor who has brought no view for 2 s is not believed until a view comes. A lapse for every sponsor
  was not built: on a crowded radio it would make a waiting crowd knock more.
- **A quorum on paper.** One of two members signed a closing, and the next view was chosen all the same.
  The signer may not vote in that view, but a roll counts it as a tie-breaker, so the closing was refused
  as needless (seed 1004808). A sure member that sees no quorum left, and a retired member, now offers
  only its record, as it would after a restart or after signing. No rule of validity changed.
- **Two who came back together took two views.** The first knock after a heal started a view at once, and
  the second, 12 ms later, waited a round trip for the next: over 500 ms to be heard, at 70 ms each way.
  A returner now waits three quarters of a round trip, at most 120 ms, for those who were dropped in the
  same view. It pays that in vain if they are dead. All of 30 splits from 2,100 to 2,680 ms are heard
  within 468 ms. With half a round trip four took 582 ms: in the one traced, the companion had knocked
  later, and not at the leader.

## Left

| Class | Seeds | Why |
| --- | --- | --- |
| Everybody moves within one trip | 1000164, 1005578, 1002379, 1003194, 1004531 | Nobody knows a living address. Without multicast nothing could help; whether each seed has multicast was not checked |
| A member of a blackout has an old disk, and nobody has the chain | 1000120, 1000271, 1004913, 1005205 | It must sign, and cannot believe the view. The others have no quorum and often no ticket to give |
| A remembered vote names a list whose majority is blank | 1001916, 1003984, 1004189 | The closing is rightly refused: that list may have gone on. The checker expects one; it seems to weigh only votes that add somebody |
| Only a newcomer knows where both sides have moved | 1000907, 1001173 | It could pass the addresses on, and does not |
| A leader and a restarted member both hang up and return | 1003868 | They have a quorum, and the ballot never ends. Cause not found |

## Rates

Seeds 2000000 to 2000499 with at most 12 peers (356): 8 broke `progress` before and 3 after. Other fixes
landed between the two builds, so that is not all from these. Of the 67 old seeds, 45 failed before and
40 after.

## Wrong guesses

- That two or three mechanisms lay behind most seeds.
- That the hub's roster could tell an entrant of its seat. It was built, and changed nothing: the roster
  is as unreadable as the certificate.
- That the first trap for the entrant guarded the fix. It passed without it, and was replaced.
- That no wait for those who were dropped together could mend
  `nobody_is_dropped_once_they_are_heard_again`. A first try of 60 ms mended a split of 2,220 ms and not
  one of 2,260 ms, and was removed. The wait above mends both; why the first did not was not traced.

## A returner who backed off

The slowest waits of `fleet_600` were as slow in the simulator, so they were not the hosts' load. Most were of one kind: a
member of a small call restarts or is dropped while its region is cut off. With no seat it backed off to one knock in
600 to 750 ms, at one door, and so found the heal up to a second late. Only a member who still had its seat kept watch.

At `6285368`, in a call of up to 16 where no multicast would bring the news, nobody backed off beyond a round trip for
the first minute. Forty calls of four or five were simulated with churn and a split of 10 s, for about 100 waits on each seed.
The p99 fell from 607, 988, 509 and 2,132 ms to 388, 590, 390 and 1,253, and the rule got the credit.

That was wrong: other work on returns had come between the two builds. A test for the rule passed without it, so the two were
compared again on six seeds, and the rule was removed.

| | p99, ms |
| --- | --- |
| Without | 406, 528, 427, 1,061, 621, 622 |
| With | 441, 544, 374, 1,253, 637, 621 |

Of the long waits that remain, two were traced. In one, everybody whom the returner knew has left, and it is found by one
who came back. In the other, half of the call dies just as it returns.
