# Open: the page can show the answer to a newcomer's earlier try

**Found by** a tester of the last fixes, in three runs of five.

**How it shows.** Ben says no, the newcomer restarts and knocks again, and Ben says yes. His card says "You said no" until the first try lapses. The vote is right.

**Cause.** Each try is a question of its own, and they share a card. Of those that are answered the page draws the first, and a peer lists them by their random ids.

**Fix.** None was tried. Listing the later try first would do. It changes the order in which a device answers, which came too late to be searched.

**Test.** `of_a_newcomers_two_tries_the_later_is_listed_first` in `traps`, marked.
