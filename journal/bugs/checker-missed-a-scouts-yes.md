# The checker did not see a scout's yes

Area: testing. Status: fixed.

**Found by** the fault search, as "bars peer N, though no majority voted to": twelve of the 2,000 seeds from 100000001000000, and seed 100000000000817.

**Cause.** The lab took each yes from the events that a person is shown. A scout is shown nothing of the call that it tries, and its device says yes to a notice by itself.
In the five seeds that were read, the missing voter had a seat, and moved there some milliseconds after the bar.

**Fix.** A scout traces each yes as it signs it, and the lab records that. The rule is as it was: a majority of the deciding list must each have said yes.

**Not taken.** An earlier try counted every card holder who had the notice. That would pass a bar for which nobody had signed.

**Sabotage.** With mandates that need only one yes, the search of that range still raises the alarm.

**Test.** `seeds_with_guests_and_revocations_…` in `crates/lab/tests/slices.rs`.
