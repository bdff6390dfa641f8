# Removing a stopped handset never ended

Area: equipment. Status: fixed.

**Found by** a developer (a model).

**How it showed.** It had not ended after 45 s.

**Cause.** The laptop waited for the process without limit, as it did at its own exit.

**Fix.** It kills one that has not ended in 17 s.

**Tests.** `a_handset_whose_process_is_stopped_can_be_removed`. It was not run without the fix.
