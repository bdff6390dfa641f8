# A laptop exited with 23 if a handset had hung

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** It said that its disk had not answered, and left the handset's process behind.

**Cause.** It waited 17 s for a handset, and gives up on its own exit after 15.

**Fix.** At its exit it waits 12 s.

**Test.** `a_handset_that_hangs_as_its_laptop_stops_is_not_blamed_on_the_disk`, which failed before.

**Cost.** A handset whose disk takes longer than that is killed, and may come back to its call at the next start.
