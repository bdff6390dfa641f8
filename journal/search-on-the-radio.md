# The fault search, on the design for radios

Area: testing. Status: measured.

The search now draws radios, channels, side calls and former members who multicast. It ran on 16 machines of 8
cores. Seeds shift with almost every commit, so each is given with the commit at which it fails.

| Commit | Seeds | Failures of safety | Others |
| --- | --- | --- | --- |
| `a1a4dd1` | 6,000 from 1,000,000 | 6 secrecy, 6 integrity, 2 disk | About 430, mostly gaps and waits for a seat |
| `3251a1a` | About 28,000 from 2,000,000, of 100,000. It was stopped | 4 one view, 4 secrecy, 3 minority | About 8% |
| `a47e4f3` | 16,000 from 3,000,000, with 283,482 views | 2 one view, 2 minority | 1,197 failed in all: 944 of time, 486 of progress, 37 unchecked and 4 out of processor time |
| Just before `e763ab6` | 109,273 from 7,000,000. 15,900 were drawn at any size, and the rest had up to 12 peers | 5 integrity, 1 one view, 1 disk, 1 secrecy, 11 hangs at 60 s | 2,334 of time, 1,209 of progress, 13 unchecked |
| With the fixes of those, but for the duel | 167,210 from 20,000,000. 1,800 were drawn at any size | 2 integrity, 1 secrecy, 1 minority | 3,065 of time, 1,487 of progress, 21 unchecked |
| `83165e2` | 55,471 from 30,000,000, of which 4,000 were drawn at any size. About as many again, in a search that was stopped | 1 integrity, in the stopped part | Of the 55,471: 1,317 of time, 569 of progress, 21 unchecked |
| `b31411b` | 106,741 from 32,000,000, of which 4,000 were drawn at any size | None | 2,301 of time, 997 of progress, 20 unchecked |

Searches of a few hundred seeds on one machine had shown few of the faults below, and mostly none. They are
about one in a thousand or rarer.

## Mended

- **A frame played twice, after a pause** (1000020). The memory of frames that came through two related calls aged by the
  clock, and a copy outwaited it in a suspended peer's socket. It now ages only while frames are played.
- **A frame played twice, after a jump** (1005180). A packet that was played in part waited for its other key. The
  jump forgot its speaker's stream, which alone knew what had been played.
- **A successor begun again** (1000516, 1002835). A member entered a successor by ticket, and then the closing's roll came. It
  replaced the call with its first view, and so forgot its votes there.
- **A bar lost with the view that ended the call** (2031347, 2062948 at `3251a1a`). The call was gone before its
  last events were read, so the bar had no family to be kept under.
- **Audio sealed in an old call for a barred device's key.** See [side calls](side-calls.md).

- **A frame played twice, after a stall** (6002458). A speaker was dropped while it was suspended, and sent its last
  frames again on waking. A listener now keeps its stream for as long as the view lists it as absent. We first kept it
  only for the dropped, and three seeds (7403628, 7804328, 8003801) did the same with a leaver that came back.

Each has a test that fails with its fix taken out. These four were checked only by replaying their seeds:

- **A hang** (7802053). A leader changed its ballot's tie-breaker for another that was no help, and back, without end.
- **A duel** (7006156 and 8802224, two of ten large seeds that ran out of time). With no delay on the network, rivals ran
  10,000 ballots in 85 ms. Past round 16 they now rest at random, and the seeds take 119 and 43. The other eight were not replayed.
- **A successor begun again after it had ended** (9600183). The member had been expelled there before the roll came.
- **A thief's word on a channel** (9402098). A peer with a view and no record took any passed-on ticket. It now takes a pass.

## The thief's word

Six seeds (2037757, 2045162, 2045200 and 2082437 at `3251a1a`; 3005873 and 3006511 at `a47e4f3`) had a peer with no record
take a false view that seated only a thief. We first blamed a ticket left over in the retired call. It was a merge.
The successor still listed the thief's device, so its answer for the original was seconded, and became a ticket with
the thief as its issuer. A record refused that ticket, and nothing else did.

The seeds showed the lesser case. Three seconds after any move the old call is closed, so *every* member of a successor
was a newcomer to the original, and believed whoever the original had expelled since. The search missed that because its
thief lied only to peers that answered its knocks, and a peer with no view answers none.

| Option | Verdict |
| --- | --- |
| A passed-on ticket gives only a first view | Needed for the lesser case, which a test now replays. It leaves the greater |
| Each device remembers its last view of each relative | Whoever joined the successor later, or lost its disk, has none, and may be the first to move |
| A call's id is the hash of its first view | It would cover every relative, but each entrant must fetch the whole chain |
| **The successor's charter names the view that it parted at** | Chosen. 10 bytes an ancestor, which every member has |

Only the last was built, with the first. The print is packed above the view's number, so a charter without one is encoded as
before, and saved calls keep their hashes. The first mover fetches the chain that a dropped member would. The rest take its
word, since it has a seat and its key. With no chain left, one person is asked for a ticket. A channel skips the check:
it has no tickets to fall back on, and believes any card holder anyway.

Once the thief lied to every knocker, it fooled a newcomer that it had itself invited (6002259). That is an inviter's word,
which no design can check. So the thief now lies to whoever has a view of its call or of a successor. A relative that
is no ancestor is still taken on the word of one of our own list.

In 5050694 a peer set out for such a relative on the thief's word, and learned of the thief's bar before the view came.
A known bar now voids an issuer's word, and the thief judges a knocker by what it knew when it set out.

Our first version reported a merge that nobody could prove again after each ticket, and a simulated person answered at once,
for ever (6002153). The attempt now ends.

## Moves with no press, and lost bars

All five seeds were errors of the checker, but reading them showed three gaps in the system.

| Seeds | What happened | The checker now |
| --- | --- | --- |
| 2075575 at `a47e4f3`; 2038045 and 2038454 at `3251a1a` | The move was agreed while there was a quorum, or followed a majority that had gone. It ended over 500 ms later | Looks for the quorum when that very move was seconded |
| 3013377 at `a47e4f3` | A closing's founder knew a bar from a relative. A roll holds only what its call has voted | Asks a closing for the closed view's bars |
| 3014518 at `a47e4f3` | A view still listed an incarnation that had hung up, and its bars were only somebody's word | Compares incarnations |

- For 15 s after a move was agreed, a peer with no quorum followed *any* winning call. Now it follows only that one.
- A plain majority could second a move, though a member with an old disk has forgotten its vote to expel. It now takes a quorum.
- A founder seated somebody whom it knew to be barred, and in a call of two was then silent for good. It now withholds the seat.

No seed showed the first two, but a test of each fails without its fix.

## The last six

Each was replayed on the program that had failed, with only the change below added, and then held every promise.
5200122 was replayed from its scenario file, on the program of 7619639, where it chooses the same view at the same moment.

**A frame played twice** (20212959, 20808022) was the system's fault. A speaker talked in a call and in its side call. It was
suspended for over 3 s as it chose a view, with a packet for the first call made and not yet sent. Listeners had played the
side call's copy, and other people's talk aged that memory away before the speaker woke.

| Option | Verdict |
| --- | --- |
| The speaker sends no stale frame | Our first idea. It cannot help: a process can be suspended between its last look at the clock and the send |
| Mark the frame as played in each relative's stream | A stream belongs to an incarnation, and a late frame of an earlier life would mute the next |
| **Each speaker's frames age only as that speaker is played** | Chosen, and the only one built. A restart counts from 0 again, so a frame is known by a hash of its sound too |

A speaker that stays silent leaves 3 s of ids behind, until a move begins an hour or more later.

The other four were errors of the checker. Each new rule has a test of what it still refuses.

| Seeds | What happened | The checker now |
| --- | --- | --- |
| 21808693, 5200122 | A view was chosen across a split. The packets show a dropped member, on neither side, carrying the proposal and the vote | Counts a path through such a member, but only for a voter whose vote was saved |
| 7619639 | A returner talked to a companion under a drawn key, which named an old view that seats a barred device | Passes a drawn key only if no frame under it was meant for that device, and it holds none that the speaker drew for that view |
| 20207630 | A peer hung up on a call of two and came back. The other had restarted and closed the call alone, and the peer followed. Only a relative had barred that other, and the peer did not know | Takes a closing of the speaker's own call for that call's vote, if the closed view seated the listener |

The last was a judgement. Without the restart the peer would have had a seat with the same listener, under the old id, and no rule objects to that.

## A frame played twice, once more

Seed 31118872 at `83165e2`. A member heard a speaker through a side call, while copies in the main call waited for a key. One
message brought that key and the member's own expulsion. The call played the copies and was erased, before the frames were
compared with those already played. That comparison asks the call for its family, and there was none to ask.

An ended call is now kept until its frames have been handed out. `found/last_frames.toml` is the seed, and fails without that.
Playing each frame once has now needed a fix in almost every wide search, so one clean search does not show that it is whole.
