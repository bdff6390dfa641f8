# A replayed knock holds a view

Area: membership. Status: fixed.

**Found by** a reviewer (a model), who read [the wait for a side](../a-side-returns-in-one-view.md). It then played the replay against twenty memberships with real links.

**How it showed.** A former member catches one knock of a dropped member who stays cut off, and sends it every 30 ms, with and without its voucher. No leave or drop is proposed until an honest entrant comes.

**Cause.** Each wait for more entrants was timed from when a request came. A voucher is not signed, so each copy replaced the last and seemed new. The waits for a camp and after a restart had the same flaw, and so had the older one for a side, if over an eighth of the call was missing.

**Fix.** All such waits for one view together end 600 ms after the first began, or later by twice the leader's own lag. No honest wait was longer.

**Test.** `requests_that_keep_seeming_new_hold_a_view_only_for_so_long` checks the bound alone. `a_replayed_knock_that_names_a_side_holds_up_no_leave` plays the replay, and without the fix had no leave in 10 s.

**Cost.** If the first entrant goes away before it is proposed, a later side gets no wait until the next view.
