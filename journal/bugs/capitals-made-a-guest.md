# Mending a name's capitals turned its past rows into a guest's

Area: log. Status: fixed.

**Found by** the third tester of the operator's tools.

**How it showed.** `cat lee` became `Cat Lee`, and the others' logs then marked her earlier rows `[guest]`.

**Cause.** The device keeps its key, the log keeps its last card, and names were compared exactly.

**Fix.** They are compared folded, as the key is made.

**Test.** `a_new_card_with_other_capitals_leaves_the_earlier_rows_verified`.

**Cost.** None.
