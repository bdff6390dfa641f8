# *Heard by* fell to 0 long after a short outage

Area: screens. Status: fixed.

**Found by** a tester (a model), with real processes. It came of the fix in [losses-outside-the-network-go-untold.md](losses-outside-the-network-go-untold.md).

**How it showed.** Half a second was lost early in a long press. Ten seconds later the button said "Nobody hears you" for 2 s, while all heard.

**Cause.** Whoever told of any loss was left out of the count for a moment, and listeners are asked about old words.

**Fix.** Only a loss of words from the last 0.9 s counts so.

**Test.** `a_listener_who_tells_of_an_old_loss_still_counts`, which failed before.
