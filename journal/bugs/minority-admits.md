# A minority took people in

Area: membership. Status: fixed.

**Found by** the check from outside.

**How it showed.** Five split three to two. A card holder who had never been in the call walked up to the two, was
seated in a side call under a new key, and played 150 frames. A member whom the three had expelled could do the same, and heard an
open microphone at once. When the two restarted, they and the newcomer opened a new call, and nobody had asked.

**Cause.** It was the design: [side calls](../side-calls.md), seats taken to listen, a muted member's drift into any call of its
channel, and a channel that opened beside a record. The brief says that a minority refuses every join. Giving the
other call a new id kept the letter of that, and not the sense.

**Fix.** All four are deleted. A device with a record moves only by its call's vote, a closing or its person's act. An
ordinary press moves only a device that cannot talk where it is. Whoever is left out is told, and so are the members,
since a guest has nothing to regroup from.

Deleting side calls and drift alone was tried, and is not enough. Two newcomers open the channel out of earshot and then meet the two,
who took seats there to listen within 1.3 s, and followed by an ordinary press.

## What the side calls had hidden

| Symptom | Cause | Fix |
| --- | --- | --- |
| A restarted member of a ticket call was told nothing, nor were two frozen relatives that met | The refusal needed a ticket | One place, `left_out.rs`, tells all who are in reach of somebody with whom they share no key |
| Told at once, everybody regrouped after a blackout, and swamped the closing | | Nobody is told while members are still gathering, or for 3 s once all are in touch |
| Open, repeated each second, never opened | Each began the sweep again | A repeat changes nothing |
| Newcomers who had waited for minutes would open beside the frozen call | Their knocks had grown rarer than a sighting lasts | Whoever has been told of one opens none unasked, ever. A second sweep before opening was tried, but on HaLow its answers were lost (search seed 127) |
| Of three who regrouped at once, one stayed alone for over 3 s | Each told the others in the old call, which they had left | A founder also knocks at those who were in touch, or had answered |
| A follower went after a rival that had merged away | The first offer was kept while fresh | A newer offer from the same address replaces it, and a regroup that is under way turns there |
| Of rivals in a call by ticket, one waited 2 s at a call that was itself leaving | Only on a channel did a merging call of one turn others away, and word of a second call was dropped during a trial | Any does, and that word is kept until the trial ends. Watching for the leader to say that it had retired was tried: the trial never hears it |
| After a regroup, 33 and 27 took 15 s to merge | Each of the 27 had swept on entering, and then rested 27 s from every address, all at the same time | The first rest is a random part of the usual one. They merge in 1.4 s |
| A sponsor who had slept was believed for seconds | Only a side call's greeting said that it had no quorum | Any such answer does, and so does its own request for a seat |

**Tests.** `crates/lab/tests/channels/left_out.rs`, and `minority_admits` in `checks/faults`.

## The cost

Somebody who is left out now waits for a person. In the lab a person takes a second to regroup, and the others a second to follow.

| `teams_adrift`, simulated, seeds 1 to 6 | Before | After | Bound in its file |
| --- | --- | --- | --- |
| `mute_ms` p99 | 1,440 to 2,140 | 2,080 to 4,360 | 3,000, missed on two seeds |
| `mute_ms` max | 3,000 | 2,160 to 4,440 | 5,000 |

A device with nobody at it, such as a recorder or a gateway, stays in the frozen call until a script regroups it.

`split_and_restart` seemed to miss its bound on `merge_ms` as well. That was [a fault of the lab](lab-demanded-too-much.md).
