# A guest shut out another guest, by bars whose dates it had lost

Area: secrecy. Status: fixed.

**Found by** the fault search, on seed 100000001000406. It came with [an earlier fix](guests-line-was-lost.md), and was never released.

**How it showed.** A guest from before a bar heard everybody but one newer guest, for good.

**Cause.** A device judges nobody by a bar that it gained in a view which listed them. Those dates go along to a relative that it tries.
But a guest learns whose bars apply there only from its first view, so it had no bars to date, and dropped the dates. It judged during the trial, and saved the verdict.

**Fix.** The dates are kept until that view (`channel/hosts.rs`).

**Test.** `nor_does_it_with_a_guest_who_has_joined_the_regroup` was seen to fail on each seed. Its first form passed without the fix: a mover inherits the dates again, so the guest must be on trial for a while. The search's seed holds.

**A wrong guess.** Seed 100000001000172 was taken for the same bug. Nobody is shut out there. It ends with two calls of guests alone, [which do not merge](guests-alone-are-not-found.md).
