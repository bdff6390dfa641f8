# `call --ask` printed a ticket that let anybody in

Area: secrecy. Status: fixed.

**Found by** the second tester of the clients.

**How it showed.** After a crash in an ordinary call, `muster call --ask` went back into it and printed its ticket. A guest was
seated with no vote.

**Cause.** The option was kept only for the new call that is started if nobody answers.

**Fix.** With `--ask`, only saved calls that ask are gone back into. If there is none, a new call starts at once, and the others
are treated as beside a `join` of another call.

**Test.** `a_call_that_is_to_ask_does_not_go_back_into_a_saved_one_that_does_not`.

**Cost.** None.

**What that missed,** as the tester who tried to break it found. A saved call that still had people was gone back into all the same, and its ticket was printed last. After
`call --ask`, such a ticket is now printed only on request (`a_call_that_is_to_ask_prints_no_ticket_…`).
