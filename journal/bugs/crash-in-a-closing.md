# A crash during a closing froze the call

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes and power cuts.

**How it showed.** A call of two closed, and one died before it had saved the successor. It came back in its own home, and both stayed out until they regrouped.

**Cause.** The old record was marked as retired before the successor had one. After a restart that mark was taken to show that the seat in the successor had been used, so its owner was a stranger to it.

**Fix.** The mark is no longer asked. Two others show that a seat has been used, and both are written only once the successor is on disk. No vote is cast there before that.

**Test.** `a_call_goes_on_though_a_signer_dies_before_it_has_saved_the_successor`, in `stuck`.

**Cost.** None. Records that are already in that state recover too.
