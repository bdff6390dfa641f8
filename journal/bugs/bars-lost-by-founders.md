# A new call or a merge undid an expulsion

Area: secrecy. Status: fixed.

**Found by** the reviews of merges and of endurance.

**How they showed.**

- An expulsion was certified at the leader, which died before its certificate left. The other voter regrouped, and the expelled device
  took a seat by itself, as one of the dropped. Two cannot expel, so it stayed.
- A successor started with a remembered bar, and with its parent's tickets. The expelled person came back with one, under a new key.
- A successor cancelled a leaked ticket and merged back. The original still had it open.

**Cause.** Each founder chose for itself among the view's bars, the lasting bars, the notices and those whom its last vote would expel.
Only a closing looked at the last, or closed the tickets. A merge carried bars, and nothing of tickets.

**Fix.** `Membership::shuts_out` is the one answer, and every founder bars all that it names. A bar that is new to the list closes the
inherited tickets. At 1,024 bars the oldest go, where the newest used to be left out. A peer remembers which tickets it has seen cancelled, also from its
saved views, and cancels in a relative that has one open before it moves there.

**Tests.** `traps`: `an_expulsion_that_a_death_cuts_short_…`, `a_successor_that_starts_with_a_new_bar_…`, `a_ticket_that_a_successor_has_cancelled_…`.

**Cost.** A regroup bars the subject of a vote that may have lost. A merge then puts that bar to the other call's people. A merge may void the winner's other tickets.

**Not done.** Saved vouchers looked like a record of old tickets. But they include the winner's, so each follower would have cancelled those.
