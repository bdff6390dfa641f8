# Those on one side of a split lost each other

Area: transport. Status: fixed.

**Found by** the simulator, in large calls that were dropped over several views.

**How it showed.** Members who could hear each other all along missed up to 15 s. A returner that got its seat before its key,
after more than 10 s out, was mute until the key came.

**Causes.**

- Presence kept links only to the seats of the last view before our own drop. Those to companions whom an earlier view had dropped were closed after 5 s.
- Companions were chosen once, from who seemed present at that instant. Across a one-way cut the majority still seems present, so none were chosen.
- A returner drew a key only within 10 s of *losing* its seat.
- A fetch waited for missing shards without limit, because its limit was counted from the present.

**Fix.** Media tells the links who the companions are, and presence keeps those. A member without a seat or a quorum counts all
of the last shared view, and finds by Hello who listens. A member that seems to be of the majority remembers the dropped for 3 s. If it
hears one, it asks the leader, and listens if no answer comes. The 10 s count from the new seat, and the fetch's wait from when we fell behind.

A speaker with a seat still sends companions nothing. The wider set only gets frames from one that has none, and holds nobody who has gone or is shut out.

**Tests.** `dropped_in_two_views` and `unheard_group` in `found`; in `media`, `a_returner_that_has_a_seat_and_no_key_…` and
`a_member_that_the_leader_does_not_answer_…`. In `membership`, `a_laggard_fetches_though_parts_of_broadcasts_keep_coming`.

**Cost.** A dropped talker sends Hellos to the whole of its last view, at doubling gaps. A member that hears a dropped one probes the leader up to five times a second, for 3 s.

**Found later** by `dropped_in_two_views`, after a change of timing: a dropped talker stopped sending to a companion as soon as that had a seat again,
if presence had lost track of it. Whoever has been out too now stays in its audience.
In a call of up to eight it asks every member, since one who has just woken has no side by presence (seed 78 of the search).

**Not taken.** Letting the majority hear the dropped for 3 s is simpler, but after a quick heal every dropped talker would hand a key to all.

**Wrong guess.** `parted_relatives_2` was filed here. Its speaker had regrouped, and may not go back unasked, so the checker was wrong.
