# Beside a full disk, whoever hung up could not come back

Area: membership. Status: fixed.

**Found by** the fault search, once it left disks full.

**How it showed.** In a call of three with one full disk, a member hung up and asked to join again. It stayed silent for good, and was told nothing.

**Cause.** Its leave would have left no majority that can vote, and so was rightly held back. But it waited for that leave before it asked for a seat.

**Fix.** A leave that must wait for that reason is taken back when its person asks to join, as on a minority's side.

**Test.** `beside_a_full_disk_somebody_whose_leave_must_wait_can_come_back` in `traps`.

**Cost.** If a newcomer makes room within 1.5 s, the leave may still be recorded. The member then asks for a new seat.
