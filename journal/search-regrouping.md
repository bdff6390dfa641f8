# What the search found in regrouping, merging and returning

Area: testing. Status: measured.

The scenarios and the traps all passed, yet about one seed in a thousand of `muster lab search` failed.
This entry covers the failures of `progress`, and the gaps between related calls. Earlier finds are in
[bugs](bugs.md#what-the-search-found-later) and [ended calls](ended-calls.md).

Each search played seeds 0 to 99,999. Any change shifts the runs, so a seed that stops failing proves
little. Unless it says otherwise, each fix in the two tables of product bugs has a named test that was
seen to fail without it.

| Commit | Failed | `progress`, or stopped too early | Gaps with a regroup | Played twice |
| --- | --- | --- | --- | --- |
| `db3d86c` | 95 | 18 | 16 | 3 |
| `7ff77a7` | 35 | 8 | 5 | 0 |
| `c70c7ab` | 22 | 5 | 3 | 0 |

## The first round

These are known from their commits and tests. Their seeds and counts were not recorded.

| Commit | Bug | Fix |
| --- | --- | --- |
| `0de9481` | A restart wiped the ticket secrets, so a peer could neither enter nor be believed by a relative that did not list it | A ticket signs the device, not the request. That *voucher* is no secret, and is saved |
| `d577c91` | A wiped joiner shunned every member behind its ticket, even one that held the vote for the view that the ticket names | Such a member says so, and gets its help. An old disk still does not |
| `d577c91` | A dropped member whose fellows had all moved was never told where | The call knocks where the dropped were |
| `9e8f576` | A merge back closed the old call and joined it afresh, which cut the audio of all who had stayed there | A peer that moves keeps its seat and the keys, and can resume without a vote |
| `cd3536b` | A joiner that hung up forgot the call while the leader's vote for it was stuck on disk, and a restarted leaver dropped the only copy of a view | [Both wait](ended-calls.md) |
| `d1fb50c` | A dropped member was lost once all whom it knew had left | Newcomers are told where the dropped were |
| `d1fb50c` | Word to follow a merge was thrown away if it came during a rest; a frame could be played twice as the old call closed; a refused follower was told nothing | The word is kept, frames are compared for 3 s longer, and the refusal is shown |
| `0247e01` | Somebody who left the successor still got audio through the old call | Those who have left are excluded there. This went too far: see below |
| `936036d` | A process that went back to a call exited, as its session took that call for over | The session forgets that it had moved on |

Vouchers replaced two attempts that [had been taken back](bugs.md#what-the-search-found-later): saving
the secrets broke the rule that no call secret is on disk. The last bug is outside the simulator, which
drives the peer and not the session. Its test runs real processes.

## Stalls in the product

| Bug | Seeds | Fix | Why it was missed |
| --- | --- | --- | --- |
| The subject of a half-voted expulsion was the only member with the key, so it outbid every first phase. Those who shared its vote promised it nothing | 2903, 3215, 7078, 9319, 10644, 11034 | Who has voted for its own expulsion starts no ballot | It needs most of the call to restart within one ballot |
| The same subject had a quorum and took their requests, so the restarted stopped looking for each other | 40752 | It counts as nobody's sponsor | The first bug hid it |
| A successor's successor gave the view at which it parted from whichever gate was tried. Two calls could each rank the other first, and every mover told the rest to follow: nearly 11,000 lines of the timeline were moves | 36162 | Always give the parting from the original | It needs three generations, and a member that has a quorum but is still knocking |
| A leaver asked to join again before it had seen its leave recorded. Members show a leaver only the views up to that one, and none still had it | 86332 | After a second it asks as a newcomer | It needs every member replaced during one split |
| A restarted member was left alone, and followed an offer into a dead call for 15 s | 15100 | It gives up at the first refusal, and regroups | A lone restart usually regroups before any offer comes |
| Only one member knew an address of the original, and it asked there every 10 s for each member of its call. Then it was refused, though another would have got in | 90833 | Every 4 s, and who is refused tells the rest where | Neighbours were tested with seekers, not scouts |
| The only member in touch with all 37 left a rival's ballot alone for 5 s, though the rival's heartbeat said that it had no quorum | 41333 | Such a rival gets about a second. None at all broke an existing test, since its word may be out of date. **No named test**: two short schedules did not provoke it | The wait grows with the round, and only a large call reaches round 9 |
| A peer without a quorum fetches from anybody who claims a newer view, the freshest first. An intruder knocked under ever new keys, so a laggard that did not know of its seat asked nobody else, and the call needed its vote | 10627 | Every other retry goes to a member of its own view. **No named test**: the schedules tried had a listed laggard, which ranks strangers last already | The flood tests knock only at peers with a quorum |

For the leaver, the other choice was to show the list to any knocker with an open ticket. That would let
a former member watch the list without ever appearing in it.

## Gaps and repeats in the product

| Bug | Seeds | Fix |
| --- | --- | --- |
| A merge recorded somebody's old leave in the winning call. The rule of `0247e01` then cut off their audio in the call where they still were | 18585, 76951, 326781 | Nobody who still takes part in the old call is excluded |
| A peer that was leaving one relative while live in another played a frame through both. Frames were compared only from the start of a move | 23334, 79287, 81684 | Compare them whenever two relatives are held |

One change was taken back. A peer would finish following a successor after its own call had recovered,
and then merge back, so it was made to give up following. That cured no seed and broke others (720423,
713549, 5767, 61174). To give up is to *leave* the successor, which believes the dropped but not those who have left.
With its tickets cancelled it then believed nobody of the original, and the calls stayed apart.

## When no ticket is shared

An expulsion cancels every ticket. If the call that goes on then lists nobody of the other, nobody can
enter it (28214, 39896, 352014, 600513). A merge was retried every second, for ever, and nobody was told.

| Option | Verdict |
| --- | --- |
| Admit on a voucher for a cancelled ticket | No: the expelled could return as a new device, through a regroup |
| Let the checker excuse such pairs | No: nothing would show that they can get together at all |
| Tell both sides, and let a person pass a ticket | Chosen. The lab's people now do that, and `progress` is still demanded |

Writing the test showed that a new ticket would not have helped: a member with a quorum ignored it.
The member who refuses reports a name at most every 30 s, and only for a ticket that it once held, so a
stranger costs no signature check. The name is the knocker's own claim.

## In the lab

Each makes the lab more lenient or more helpful, except the last.

| Change | Seeds | Reason |
| --- | --- | --- |
| Two peers in different relatives, who have shared no view since either restarted or hung up, are held to `progress` and not to `time` | 6800, 16527, 43809, 307722 among others | Each came on the air unaware of the other. Neither lost audio that it had, and promise 2 forbids a common key. The wait stays in `gap_ms` |
| A member of one relative is no bridge for another | 34884 | A lone founder on no side made the split original look healthy. No named test |
| A peer's last view is that of the call that it is in | 57064 | It had saved a later view as a leaver of a relative. No named test |
| A simulated disk that recovers hurries its queued writes | 28488, 73466 | They kept 800 ms each, unlike those of the lab's real disks |
| The cut-off, and old disks, get a ticket when they and all whom they knew have moved | 4278, 64778, 365006 | No address works. Returners already got one |
| Those who voted against a bar accept it in a merge | 53471 | Otherwise the calls stay apart by design. The search thus no longer tries a declined merge |
| A joiner is not forgotten when two tickets cross | 79678 | It was never handed another. No named test |
| A run that has settled is looked at again before it stops | 30949, 32998 | A late drop or seat was cut short. No named test |

A wrong guess: the first form of the first rule asked only whether a view had *listed* both. Four seeds
still failed, in which a joiner was given a seat that it never learned of. And handing over a relative's
ticket made five new failures, since a peer refused by its own call waited for a relative that did not exist.

## Left

- A last member that hangs up and joins again keeps its seat, but its signed leave stays valid. If it dies
  within about 1.5 s, the others record it as having left, and it needs a ticket (15892, 51585, 67643).
- A drop that was voted before a heal is still finished after it. The return usually takes a few round
  trips, but over 500 ms if a new split hides the next leader (69688, 76503).
- A merge can take over 500 ms to seat a peer that the winner has just dropped (22360, 16527).
- When every vote is needed and 12% of packets are lost, each failed ballot lengthens the wait for the
  next. A call of about 20 took 14 s (59476).
- A device asks for a seat, hangs up and restarts. Its request was only in memory, so it forgets the
  call though the request then wins. If others restart too, the call needs that vote and freezes
  (409381). Saving the request with the record should cure it, and has not been tried.
- Both members of a call move and restart, so no address works and neither can make a ticket. The lab
  has no discovery, yet its checker demands progress (402471).
