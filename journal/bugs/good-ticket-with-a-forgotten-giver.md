# A good ticket made a deaf newcomer, once its giver was forgotten

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A call had once cancelled its tickets. A member gave out the new one and went home. After a recovery, or 64 more hang-ups, whoever came on that ticket heard nobody until a member tapped Let in.

**Cause.** A ticket names its giver by a short mark, which the door looks up among those whom the view remembers. With no match the line has no host, and that host might have been a stranger.

**Fix.** Each device notes the tickets that it has *watched*: it saw the cancel that drew one, and has seen nobody listed since whom it doubts or bars. Whoever comes on such a ticket with no host is spared, if the branch has all of the device's cancels and bars.

| Other way | Why not |
| --- | --- |
| Trust every line with no host | A doubted stranger could hang up, wait for a blackout, and come again under a new key |
| Have views remember givers, or keep the mark in the line | Saved steps would no longer give the views that were signed |
| Put the giver's key in the ticket | It is longer, and says nothing of how a forgotten giver had come |

A device that was away for all of a stranger's time in the call, and until the view had forgotten it, takes that ticket for watched. A device with cancels from a channel's other calls, or that has come by a merge, still asks its person.

**Test.** `a_good_ticket_is_not_doubted_once_the_call_has_forgotten_its_giver`, and against too much trust `the_ticket_of_a_doubted_giver_is_doubted_though_the_call_has_forgotten_it`.

**Cost.** One more entry in the write that each cancel makes. A ticket that was drawn before the upgrade is not watched.
