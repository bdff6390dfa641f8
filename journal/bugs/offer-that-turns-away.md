# A Regroup failed every time, if the call on offer had cancelled its tickets

Area: merging. Status: fixed.

**Found by** the tester of the core, with real processes.

**How it showed.** A member who was down during a merge was offered the winner. `regroup` waited 10 s, and said that the members had not agreed.

**Cause.** That refusal was not among the ways in which an offer leads nowhere.

**Fix.** It is, so the Regroup starts a call. That is told that it needs a ticket, and merges by one.

**Test.** `a_regroup_that_the_call_on_offer_turns_away_starts_a_call_and_asks_for_a_ticket` in `traps`.

**Cost.** None.
