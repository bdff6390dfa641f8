# Join left the button on the old channel

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** Somebody tapped Join on a red row of the board, or a tile that said Not joined, and talked. Their old channel heard it.

**Cause.** A screen joined as a peer does by itself at its start, which leaves the button alone.

**Fix.** A screen's Join also chooses that channel, with the microphone off. The terminal's digits share the path. While the channel has no call, the button says so and talks nowhere.

**Tests.** *a channel that is joined from its tile or from the board gets the button* in `web/tests/unread.test.js`, which fails without the fix.
