# The page showed the answer to a newcomer's earlier try

Area: screens. Status: fixed.

**Found by** a tester of the last fixes, in three runs of five.

**How it shows.** Ben says no, the newcomer restarts and knocks again, and Ben says yes. His card says "You said no" until the first try lapses. The vote is right.

**Cause.** Each try is a question of its own, and they share a card. Of those that are answered the page draws the first, and a peer lists them by their random ids.

**Fix.** [A later try replaces the earlier question](../answers-by-number.md).

**Test.** "a newcomer's second try replaces the first, and its answer" in `web/tests/screen.test.js`.
