# A call that a person had left gained a listener who had been dropped before

Area: secrecy. Status: fixed.

**Found by** the fault search: seed 1000000101456, which breaks `secrecy` in 0.5.0.

**How it showed.** A member regrouped, and its old call then caught up. That had meanwhile seated another device and dropped them both. The two counted as companions, so that device was sent the member's talk.

**Cause.** The guard against new listeners passed over anybody who was already dropped in the view at which the person left.

**Fix.** It goes by the view of the drop.

**Test.** `nor_one_who_was_dropped_before_and_after`, in `traps`.

**Cost.** None known.
