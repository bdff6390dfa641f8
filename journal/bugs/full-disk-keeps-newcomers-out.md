# One full disk in a call of three kept every newcomer out

Area: membership. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A newcomer stayed joining for good, with no refusal. The last release seated it at once.

**Cause.** Two fixes met. [One](newcomers-freeze-a-call.md) wants a majority of the new list among old seats that can vote, and
[the other](full-disk-wedges-a-call.md) said that a full disk cannot. Such a seat is in touch, so it is never dropped, and the
wait had no end.

**Fix.** For a newcomer's seat a full disk counts, as it did before.

**Test.** `a_full_disk_in_a_call_of_three_keeps_no_newcomer_out`.

**Cost.** If that newcomer dies at once, the call is frozen until the disk is freed or people regroup.
