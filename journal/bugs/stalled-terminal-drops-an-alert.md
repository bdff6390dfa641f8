# A stalled terminal took a call for help for a paste

Area: screens. Status: fixed.

**Found by** a tester (a model). `u y e y`, typed during a stall of 3 s, gave "Pasted text is ignored here".

**Cause.** A stall bunches keys, and three different letters in a bunch count as text.

**Fix.** After a stall, an `e y` at the end of a bunch is carried out. The keys before it are still ignored.

**Test.** `an_alert_that_follows_other_keys_in_a_stall_is_raised`. Only the tester's script was seen to fail without the fix.

**Cost.** An unmarked paste that ends in "ey", and falls in a stall, raises an alert.
