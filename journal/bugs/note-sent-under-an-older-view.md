# The checker said that a note was sent under an older view

Area: testing. Status: fixed.

**Found by** the fault search, on seed 30000000000224. A developer (a model) saw the same alarm for an alert, in another scenario.

**How it showed.** Peer 3, at 8.613 s, "sent its text under view 16, which was not its newest".

**Cause: the checker.** View 16 was the newest that peer 3 had installed, and the newest that anybody had chosen. The peer had regrouped, and was on its way back.
Its person hung up, so the call ended for them, but was held for its vote. They joined again 1 ms later, and the held call became theirs again, with its seat and key.
The checker looked for the newest view only as far back as the last `Ended`, and so found none.

**Fix.** An end counts until the person is shown a view of that call again (`check/notes.rs`). The product is unchanged.

**Tests.** `a_view_is_nobodys_newest_from_the_end_of_its_call_until_that_is_shown_again` forges three records. A note after the end, and one under an older view after the return, still raise the alarm.
The seed raised it before the change, and holds since.

**Not shown.** The other scenario no longer raises the alarm, on seeds 1 to 24, even with the old checker. It too has people who hang up and join 1 ms later, after splits. That it had the same cause is a guess.
