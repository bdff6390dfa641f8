# In a rush of joins, newcomers with a good ticket gave up

Area: membership. Status: fixed.

**Found by** the tester of the core, with real processes.

**How it showed.** 127 joined with the founder's first ticket, 20 a second, on six cores. From 2 to 29 of them ended with status 11,
"nobody can prove that those who answer are this call".

**Cause.** Since downloads have a budget, a busy issuer counts as congested, and answers a fetch by naming another member. It named any, and
few had the view of so old a ticket. The newcomer mostly went straight back to the issuer. But when that was slow to answer it asked one of
the others, whose failure started the 2 s after which nothing counts as provable. The issuer was answering all the while.

| Fix | Test |
| --- | --- |
| A newcomer waits for a source that it has asked, that is heard, and that has yet to offer any chain. That ends after 30 s, so a liar cannot hold it | `a_newcomer_waits_for_a_busy_issuer_though_the_others_have_no_chain`, `a_source_that_is_always_busy_does_not_hold_a_newcomer_for_ever` |
| A congested member names only those who have the ticket's view, and the newcomer asks the one named | `a_rush_with_an_old_ticket_does_not_queue_for_its_busy_issuer` |

In the last test's rush, on uplinks of 1 Mbit/s, all are seated 0.8 to 1.2 s after the last knock on eight seeds. With only the first fix it takes 1.5 to 2.6 s.
Of the 300 seeds of the search from 77100000, 11 fail without the second fix and 12 with it. Ten are the same, and the others are audio gaps that were not traced.

**Cost.** Where there is no chain and a source stalls, a newcomer learns so after 30 s and not 2. The wire is unchanged.

**Failed tries.** The first fix alone seated all 128, but took up to 17 s, and up to 19 newcomers were told meanwhile that the call was cut off.
Naming the right member did not end that while the newcomer still preferred its issuer.

**Wrong guess.** That the chain from view 1 was slow to download. The members who were asked did not have it.

**What remains.** A newcomer that gets no view
for over 5 s, because all who could give one are busy, is told that the call is cut off, and gives up after 30 s.

## A returner beside a busy keeper

**Found by** reading, with the fix above.

**How it showed.** In a test in which the only keeper answers each fetch by naming another member, a returner was told after 2.3 s that nobody
can prove the call. That word comes with an offer to take a stranger's word at the next press.

**Cause.** Only a newcomer waited for a source that had yet to answer.

**Fix.** A returner waits in the same way, but only for a source that has said that it is busy. Each referral from such a source also keeps its link open.

**Tests.** `a_returner_waits_for_a_busy_keeper_though_the_others_have_no_chain` and `a_keeper_that_is_always_busy_does_not_keep_a_returner_untold_for_ever`.
Both play the busy keeper by altering its messages. No run had a keeper that was really congested.

**Cost.** Where there is no chain, somebody who claims to be busy can put off the telling from 2 s to 30. A keeper that is not asked within the first 2 s is not waited for.

**Failed try.** The wait alone ended after 8.6 s, when the link to the keeper was closed as an idle guest's.
