# A first phase waited for a dead member, though it had its quorum

Area: membership. Status: fixed.

**Found by** the fault search, at seed 160000518.

**How it showed.** No view came for 8 s, and a newcomer waited for 17 s.

**Cause.** A proposer does without the promise of a member who is to be expelled, as long as the rest in touch are a quorum. One of the rest had
just died. Once it was missed, the promises in hand were enough. But they were counted only when another came, and none did.

**Fix.** They are counted again each time that the proposer looks at its ballot.

**Test.** `expulsion_waits_for_the_dead` in `found`, which failed on three seeds of nine.

**Cost.** None seen. No signature is checked until the seats suffice.
