# `status` said "unreachable" where a ticket was needed

Area: screens. Status: fixed.

**Found by** the third tester of the core.

**How it showed.** A member signed a closing on a full disk, and restarted when only newcomers were left in the successor. One event said to
ask them for a ticket. `status` and the screens went on saying that nobody answered.

**Cause.** That refusal is the relative's, and was only an event. The status had the call's own.

**Fix.** The session shows it in the place of `unreachable`, until the call is live again. The protocol is not touched.

**Test.** `status_says_that_a_ticket_is_needed_where_only_strangers_are_left_in_the_successor`.

**Cost.** The advice stays if those others go out of reach. The ticket itself is [still needed](regrouper-needs-a-ticket.md).
