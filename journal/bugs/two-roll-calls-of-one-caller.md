# Two roll calls of one caller stood

Area: messages. Status: fixed.

**Found by** a tester (a model), by reading.

**How it showed.** After an old disk and a restart, a caller was given back a roll call beside its newer one.

**Cause.** Nothing puts them in order. Only alerts were united.

**Fix.** The caller calls the roll again, with the names of both.

**Test.** `two_roll_calls_that_nothing_puts_in_order_become_one`. The checker's list of exceptions also said that a lost roll call forgets the dropped. It does not, and the checker had no such excuse: `a_roll_call_that_its_callers_disk_has_lost_keeps_those_who_had_dropped_out`.

**Cost.** Everybody answers once more.
