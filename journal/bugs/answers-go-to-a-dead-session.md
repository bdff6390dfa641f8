# An order's answers go to its sender's dead session

Area: messages. Status: open.

**Found by** [the search](../ninth-release-search.md) with deputies, on seed 7000000271201340, and traced by a model from the code and the packets' times.

**How it shows.** The sender restarts on an old disk. 20 s later its count still lacks six answers, which a gatherer holds. It is never falsely complete.

**Cause.** The gatherer's route stays on the sender's earlier session with an introducer. A session always counts as present, a tie keeps the old route, and the check comes every 20 s.

**The fix to try** is to drop or probe a device's older sessions when a new one appears.

**Test.** `a_sender_on_an_old_disk_gets_the_answers_to_its_order_again`, which is expected to fail.
