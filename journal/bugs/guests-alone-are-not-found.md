# Guests alone are not found

Area: organisation. Status: open.

**Found by** the fault search, once it drew guests: seeds 100000000000024, 100000000000108 and 100000000000144. **It is mended in part.**

**How it shows.** A channel's call has only guests left. A card holder who comes on the channel is told that there is no call, or opens another, and the two stay apart.

**Cause,** from reading. A seeker believes only an answer that bears a pass, and a guest has none. Nor has it a ticket for the other call.

**Fix.** A card holder saves its last view of a call in which it leaves guests, and returns by the chain from there (`channel/unhosted.rs`). And a seeker opens no call unasked beside a guest who is cut off.

**Not taken.** To believe a guest's word, even with a wait for a press: a former guest could draw the whole channel into a false call. A view that a card holder has signed would serve for strangers too, but does not fit an answer, and was not tried.

**Tests.** `crates/lab/tests/channels/guests_alone.rs`. Three were seen to fail for this bug. `a_card_holder_finds_guests_whom_it_has_never_met` is marked. Nor are guests found who have closed or regrouped by themselves.

**Cost.** A guest's stale record, or a former guest's lie, costs a tap to open the channel.

**The search,** on 1,072 seeds from 100000001000000. Failures of `progress` fell from 41 to 33, with other fixes. Seeds 915 and 963 hold. Seed 132 had [a cause of its own](call-opened-beside-a-guest.md).
Seeds 461, 740, 840, 986, 1076 and 1423 newly break `progress`, and are not fully traced. Seeds 573, 794 and 1040 are unchecked because the run ends within half a second of a revoked device's death, before its drop is due.

**Other alarms of that search.** Seeds 100000000000000 to 100000000001199 were played, up to 12 peers, before the last fixes of merging.
On 100000000000419 a card holder opened a call unasked beside a frozen guest, which breaks `minority`. 100000000001124 has the same alarm, and was not read.
Some twenty more broke `progress` or were left unchecked, and most of those are not traced. One, 100000000000228, warned of a twin that it did not have.

Three more kinds are left standing. Two changes to the checker that excused them were refused for want of a sabotage, and taken back.

| Seeds, from 100000000000000 | Alarm | By reading |
| --- | --- | --- |
| 817, 1033 | `minority`: a bar that no majority voted | False. A card holder said yes to a notice in a branch that it was only trying, which no event records |
| 7, 32, 207, 225 | `progress`: no seat | False. The call had only revoked devices, which invite nobody |
| 228, 249 | `progress`: no seat for 15 s | **Real, and open.** A closing needed a revoked device's signature, or was led by one that then quit |

## Endorsements

The signed view was built after all. It fits if it is sent in place of an answer, so a seeker that is answered by a guest with a quorum knocks once more to ask for it, and then again as before. That costs two round trips.
Each guest asks a card holder for one as it gets its key, or else another guest, and again after 32 views. None is saved: a restarted guest asks anew. The seeker believes only the chain from that view, so a former guest can lead nobody into a call of its own.

`a_card_holder_finds_guests_whom_it_has_never_met` has lost its mark. Guests who close or regroup by themselves have a new call, which no card holder has signed, and that stays marked.
A closing could be followed by its trail, which was not tried. The refusal there said that nobody is on the channel, and now says that no card holder is.

**Cost.** A revoked card finds such a call too, as it finds any other. Guests have their hosts' notices and give it no sound, but it keeps a seat until they vote. Guests who have no notice are heard by it.
