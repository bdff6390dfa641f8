# A late signer took its own request for a twin

Area: membership. Status: fixed.

**Found by** the review of closings, regroups and merges.

**How it showed.** After a closing a person was told to have their card revoked, and lost their seat for half a second.

**Cause.** The signer had heard of the successor before it heard the end of the closing, and had asked for a seat there. Then it replaced that life with
the heir that the roll seats, and the request displaced the heir.

**Fix.** The life that has asked stays, and the heir is dropped. Telling the heir whom it replaces would have silenced the alarm, and left the gap.
Nothing now closes a call to put another of the same id in its place, except by way of `Peer::add`, which erases the dead one first. It used to stay while a frame waited to be played, and be found in place of the live one.

**Test.** `a_signer_that_has_asked_for_a_seat_when_the_end_comes_does_not_displace_itself` in `traps`.

**Cost.** Such a signer waits for one view, where the heir had its seat at once.
