# The checker took four kinds of rightful move for a minority's

Area: testing. Status: fixed.

**Found by** the fault search. Each reported a break of `minority`: a peer had a seat in another call, though the one that it held had no
quorum and nobody had asked. A model read each timeline.

| Seeds | What happened | Why the checker missed it | Now |
| --- | --- | --- | --- |
| 120005492, 130013774 | A call closed, and every member of its successor seconded a move. The mover's disk was slow or full, so it was not yet live there | It asked only about the quorum of the closed call | It also asks about each successor that a closing has led the mover to |
| 130000764 | Both members of a call of two seconded a move, and one had a full disk | A full disk has no vote, so the call counted as frozen | A full disk counts toward a move's quorum until a write has failed, since nobody can know sooner |
| 131005778 | A newcomer chose Regroup to follow an offer, and 0.2 s later went live with the seat that it had in the frozen call | An act from before a seat counted as spent on that seat | A Regroup covers the call that it follows, until the device gets there or hangs up |
| 140001261 | A device restarted with two records, went on in one, hung up, and came back to the channel as a newcomer | The record that it had given up still counted as held | A hang-up of its own call ends that one too |

In the second a write had failed already, so the product was at fault too, as the review of changed tests found. A seat whose disk is known to fail
now counts toward no quorum of seconds, though it follows one (`it_makes_no_quorum_for_a_move_that_nobody_has_asked_for` in `traps`). In the others no minority moved anybody.

**Tests.** `lab_unsaved_successor`, `lab_seconds_before_it_is_live`, `lab_full_disk_seconds`, `lab_second_record` and `lab_follows_before_its_seat` in `found`. Four
tests in `check/tests/unasked.rs` show that each nearest wrong move still fails.

**Cost.** None to the product. The rule is looser by those four cases.
