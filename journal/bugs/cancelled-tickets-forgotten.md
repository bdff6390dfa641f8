# A cancelled ticket admitted again after two restarts

Area: secrecy. Status: fixed.

**Found by** the tester of the core.

**How it showed.** Two regrouped, cancelled the tickets, had two blackouts and merged back. The old ticket then got a seat, and
played 149 frames.

**Cause.** [The fix for merges](bars-lost-by-founders.md) kept the cancelled tickets in memory, and rebuilt them from the views of
the present call alone. What came from a closed call was lost at the next restart.

**Fix.** What a call inherits is saved in its record.

**What that missed,** as the tester who tried to break it found: a call's own cancels were lost once they lay over 512 views back.
The whole list is now saved whenever it changes (`a_cancelled_ticket_stays_so_when_the_record_no_longer_reaches_back_to_it`).

**Test.** `a_cancelled_ticket_stays_so_through_two_blackouts_and_a_merge`.

**Cost.** One more kind of item in a record of format 3.

## Only those who saw the cancel knew of it

**Found by** the tester of the core.

**How it showed.** A regrouper cancelled the tickets before the others followed, and hung up. After the merge the old ticket admitted again.

**Cause.** A cancel is seen only as a step between two views, and no view records it.

**Fix.** The two most senior members send each entrant the cancelled tickets.

**A wrong guess.** For a while only successors did, since an original never gives way. But its members follow a regroup, as the next tester showed
(`a_later_entrant_of_the_original_does_not_follow_a_regroup_to_a_cancelled_ticket`).

**Test.** `a_cancelled_ticket_stays_so_through_a_merge_after_all_who_saw_the_cancel_have_gone`. It also showed that a mover cancelled twice, because it
judged by its saved view. The second cancel voided the vouchers that it had just handed out, and left the others outside. It now judges by the newest.

**Cost.** In a call that has cancelled any, two messages of up to 2 KB for each entrant, which the last release ignores.
