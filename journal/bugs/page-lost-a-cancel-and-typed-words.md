# The page lost a cancel, an alert's words and a draft, and said nothing

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** An order's cancel that a stalled peer never took left the order standing. A restart took down the question of an alert with its half typed words. End shift deleted a draft.

**Cause.** The page kept what had been sent until the peer showed it, but only for texts and new orders.

**Fix.** A cancel is kept as a new order is, until that order no longer stands. An alert's words are kept as they are typed, until the question is answered. If it is taken down, as by a restart or a ring, they are on a red card with *Raise it*. The question of End shift quotes what only the browser has.

**Tests.** Three in `web/tests/unread.test.js`, which fail without the fix.
