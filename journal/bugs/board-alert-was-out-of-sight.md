# An alert on the board made no sound, and a search hid it

Area: screens. Status: partly fixed.

**Found by** a tester (a model).

**How it showed.** A team that was not on the post's card raised an alert while the board was closed. Nothing sounded or showed. With the board open, an old search hid the red row.

**Cause.** The board was made only when somebody looked at it.

**Fix.** Now that [the watcher keeps alerts](../alerts-on-the-board.md), each that has come by no call of its own sounds the siren once, and is the first notice on the page and the terminal for as long as it stands. A search hides no red row.

**Test.** `web/tests/board.test.js`, for the notice and the search. The siren was heard on the page in one trial, and no test keeps that.

**Not done.** A ring or a restart still closes the board.
