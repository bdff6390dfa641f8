# Two who moved together lost each other for over 500 ms

Area: transport. Status: partly fixed.

**Found by** the fault search.

**How it showed.** Two members changed address at once while a third stayed put, and missed up to 740 ms of each other.
It was the commonest failure of the search on links with room.

**Cause.** Four small delays added up.

- The third passed a challenge on only to the address that it had proven, which was the old one.
- An echo through a relay ended the doubt without the relay being taken, so the dead route stayed.
- A listener whose talker stalled asked only that talker, and so learnt late that it had itself moved.
- The shortcut through whoever had seen the move served only talkers.

**Fix.** A relay also sends to the address that it is proving, within that address's allowance. After a move the relay
is taken. In a small call that shares no radio, a stall also sends a pulse to the silent members. The shortcut serves listeners.

**Tests.** `co_movers_1` to `3` and `move_together` in `found`.

**Cost.** Up to eleven pulses for a stall, which is why a shared radio gets none.

**A third who has just restarted** met only the mover at whom it happened to knock, and followed a stray datagram once in 300 ms. It now knocks
at once at each new address from which sealed strays come, eight in a bout at most, since they can be forged. That takes
`co_movers_unseated_third_1` from 900 ms to 100 at most, on nine seeds.

**What remains.** If the only device that stayed put is a newcomer, has left, or has an empty disk, the gap lasts 0.5 to 2.7 s (`co_movers_unseated_third_2`, marked).
It was the commonest gap in one round of [the search](../gaps-on-wide-links.md), and did not show in the next. Mostly the movers send it nothing, so it cannot know where they are.

**Not tried.** The movers could knock at late leavers and knockers as soon as all fall silent, and whoever has met both could give each the other's address.
That lets a guest's word steer a member, and takes six trips, which is too many at 70 ms.
In the marked test the third has no link to anybody yet, and counting the trips gives about 470 ms even at 25 ms.

A restarted third knocks only once at each new address. In one generated move of 150 a mover was met late, most likely because that knock was lost, and the gap was 1 s.

**A third who is lost just then.** If the one who stayed put is cut off within about two round trips of the move, the gap lasts over a second (`co_movers_lose_their_third`, marked, from seed 191514334). It was not traced further.
