# Pair again cut off a phone in use, unasked

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** One tap, even if Back followed, put a paired phone out. The list did not show which were paired.

**Cause.** It asked only if the handset had an alert or something unsent.

**Fix.** It asks whenever the handset is paired, and the list says which are.

**Tests.** *Pair again asks, and then puts a phone out*, in `web/tests/handset.test.js`.

**Cost.** One more tap to put a lost phone out.
