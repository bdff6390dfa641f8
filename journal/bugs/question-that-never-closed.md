# The question about a newcomer who had gone opened again for ever

Area: membership. Status: fixed.

**Found by** the third tester of the core.

**How it showed.** Every 11 s each member was asked anew, once one of them had restarted. That was worse than the last release.

**Cause.** An abandoned question is forgotten at once, and the repeated yes of a member who had heard of it later opened it again.

**Fix.** Only a knock opens a question about a newcomer.

**Test.** `the_question_about_a_newcomer_who_has_gone_stays_closed`.

**Cost.** An answer that overtakes the news of the knock counts only when it is repeated.
