# What a device keeps of a call that has ended

Area: storage. Status: decided.

## The problem

The fault search found three forks in 91,092 seeds at `fb5c5c1`. They had been filed together under
the all-members quorum's known limit, "most disks bad, and one of them old". They were two things.

**Seed 21483 had one bad disk.** In a call of two, B hangs up and deletes its record, as it should. A
comes back with an old disk that still lists B, and invites B. B has no record, so it votes as blank,
and "every member, fewer than a majority blank" decides the same view again. An ordinary hang-up had
turned B into the second bad disk. A running process already remembered the last view of each ended
call, so the fork needed B to restart too.

**Seeds 36345 and 90076 had no good disk.** The generator kept bad disks to half of the main call, and
then drew a second call of two from all peers. Both of its disks were rolled back together. Nothing in
the world then remembers the later view, and the two cannot tell this from a blackout.

## Options for the first

| Option | Verdict |
| --- | --- |
| Keep the whole record, and restore it on the next join | A leaver is then never blank. But every rejoin starts from a stale view and must catch up, and hanging up keeps the addresses |
| Keep a list of ended calls in one file | The write can fail on a full disk. Then either the record stays, and a call that was hung up comes back, or the memory is lost |
| **Rename the record to a name that holds the view number** | One atomic step that needs no free space, and no sync beyond the one that the deletion had |
| Drop the all-members quorum, and regroup unaided after a blackout | No fork by definition, since the call has a new id. But old disks would still lift a bar, so it renames the harm, and one restart in three would move a whole call |

Only the third was built. The number is the oldest view on whose successor the device has not voted.
The last view seen, which the process had been keeping, is one too low for a device that voted and left
before it learned the result. A forgotten promise needs no such care: those who forgot it are new
incarnations, which that ballot does not name, so it can get no majority.

The rule used to be enforced only by the member at the door, which told the knocker to wait. The voter
now refuses as well. The newest 64 ended calls are kept.

## The second

The generator was wrong by its own comment, and now adds members with good disks to such a call. Every
other seed is unchanged. The limit stands, and is in the threat model.

## Forgetting too soon

A stricter checker then counted a listed device that had hung up as a voter, whatever it remembered.
That found two more ways to forget too soon, each of which froze a call for good.

- A joiner hung up, waited 1.5 s for the leader to act on its request, and left. The leader had acted,
  but its own vote was stuck on a full disk, and the seat came later (14788, 22382, 96103). The wait now
  runs only while the leader can write, and not at all before the joiner has seen a view.
- A leaver restarted with the only copy of the view that released it, saw that it was not listed, and
  ended the call at once (93040). It now leaves in the usual way, which waits for a majority.

About twenty other seeds of that class were no bug: the person had hung up and the disk was then wiped.
Such a device cannot know that the call exists, and the checker again leaves it out, but only when a
restart and not the program took its memory.

## Played twice

The same search had four seeds in which a frame was played twice (34834, 39899, 67829, 98162). During a
move a listener is in two related calls, and a speaker chooses which of them to use for each listener.
When its choice changed just after a frame, a repair could come through the other. Each call plays a
frame once, but neither knew of the other. The peer now remembers 3 s of played frames while a move is
under way. Earlier summaries had said that no integrity failure was found: it took 90,000 seeds.
