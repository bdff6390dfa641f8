# A member with a full disk loses its audio when its call moves (open)

**Found by** a tester, with real processes on a full `tmpfs`.

**How it shows.** It talks on through any number of views. But after a closing, a merge or the others' regroup it is off the air until its disk has room.

**Cause.** A call is shown, and spoken in, only once a view that seats this life is saved. `regroup` refuses such a device, since its seat could freeze a small successor.

**Not tried.** To go on the air with an unsaved seat. The wait for a press and the bars would then not survive a restart, which needs its own argument.

**Test.** `a_member_with_a_full_disk_talks_on_after_its_call_is_closed` in `traps`, marked as expected to fail.
