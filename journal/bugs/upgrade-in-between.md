# Small faults between two releases

Area: storage. Status: fixed.

**Found by** the third tester of the operator's tools.

**How it showed.** After a blackout, a ticket of a call that asks admitted no newcomer of the other release. The new `notice`
beside an old peer failed with no word that the notice was taken. And `backup` took a file that it could not look at for none.

**Cause.** [The mark of a ticket's issuer](issuer-mark.md) had changed. The old peer cannot say that a notice is on disk. Any
error of `stat` counted as absence.

**Fix.** A ticket's issuer is known by either mark, which makes a new ticket no easier to match. `notice` says what is known and
what to do. `backup` refuses.

**Tests.** `a_ticket_of_an_earlier_release_names_its_issuer`, `a_file_that_cannot_be_looked_at_is_not_replaced`, and
`a_notice_beside_a_peer_of_the_second_release_…`, in which the test answers in the old peer's place.

**Cost.** An old ticket keeps the old weakness until it is cancelled. An old program cannot read the new mark, so its newcomer
needs a ticket from after the closing.
