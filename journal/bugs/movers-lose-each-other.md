# Two who moved together lost each other for over 500 ms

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

**What remains.** A third who has no seat relays nothing (`co_movers_unseated_third_*`).
