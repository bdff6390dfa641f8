# Guests alone are not found

**Found by** the fault search, once it drew guests: seeds 100000000000024, 100000000000108 and 100000000000144. **It is open,** and no fix was tried.

**How it shows.** A channel's call has only guests left. A card holder who comes on the channel is told that there is no call, or opens another, and the two stay apart.

**Cause,** from reading. A seeker believes only an answer that bears a pass, and a guest has none. Nor has it a ticket for the other call.

**Test.** `a_card_holder_finds_the_guests_whom_it_has_left_on_a_channel` is marked.

**Other alarms of that search.** Seeds 100000000000000 to 100000000001199 were played, up to 12 peers, before the last fixes of merging.
On 100000000000419 a card holder opened a call unasked beside a frozen guest, which breaks `minority`. 100000000001124 has the same alarm, and was not read.
Some twenty more broke `progress` or were left unchecked, and most of those are not traced. One, 100000000000228, warned of a twin that it did not have.

Three more kinds are left standing. Two changes to the checker that excused them were refused for want of a sabotage, and taken back.

| Seeds, from 100000000000000 | Alarm | By reading |
| --- | --- | --- |
| 817, 1033 | `minority`: a bar that no majority voted | False. A card holder said yes to a notice in a branch that it was only trying, which no event records |
| 7, 32, 207, 225 | `progress`: no seat | False. The call had only revoked devices, which invite nobody |
| 228, 249 | `progress`: no seat for 15 s | **Real, and open.** A closing needed a revoked device's signature, or was led by one that then quit |
