# Half of a call fetched the rest past their own bar

Area: secrecy. Status: partly fixed.

**Found by** a tester (a model), with real processes, a quarter of an hour after the fix that brought it. 0.6.0 does the same by another way.

**How it showed.** Six split in halves, and both regrouped. One half expelled a member of the other. At the heal the other half was moved in, in 4 runs of 9, and in two that member stayed expelled, on three yeses of six.

**Cause.** A call fetches a smaller relative that has admitted somebody about whom it must ask, or perhaps on a ticket that it has cancelled. An expulsion cancels the tickets, and its subject is no longer on the list, so it passed for the other half's newcomer.

**Fix.** No admission is a reason to fetch a relative that lacks a bar of ours. The rules for bars then decide alone.

**Test.** `half_who_have_expelled_do_not_fetch_the_rest_past_their_bar`, which failed on 7 seeds of 12.

**Cost.** Such a call can again be moved in beside a newcomer of the other's, whom it would have refused. The next tester showed that in 5 tries of 5 where the smaller call ranked first, against 4 of 12 before this fix and 2 of 2 on 0.6.0.
The stranger hears them. `nor_do_they_follow_fewer_once_they_have_expelled_somebody` is marked. Dropping the guard only for a bar on somebody who has a seat in the other call might mend it, and was not tried, as the protocol was frozen.

**Rerun.** The first tester's four scripts passed in all of 54 tries.

**Not mended, by reading.** Each side counts its own newcomers and the other's scouts for itself, so two equal halves can each set out to fetch the other.
