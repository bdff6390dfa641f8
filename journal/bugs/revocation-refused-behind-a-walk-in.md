# A deputy's revocation or closing was refused while another change was under way

Area: organisation. Status: fixed.

**Found by** [the search](../ninth-release-search.md) with deputies, as `stranded` on seeds 271100728 and 271100954. A tracer (a model) saw that the closing had been refused, and blamed the judge for ignoring that. But a revocation or a closing may never be refused, so the judge was right.

**How it showed.** For the 8 s in which a deputy waits for a walk-in's device, and while it signs a sheet, `revoke` and `close-period` answered "try again in a moment".

**Cause.** One guard kept every change of the plan out until the last was signed.

**Fix.** A revocation is signed at once, ahead of what waits. A closing goes behind it, so that those moves end with their period, and withdraws the offer to a walk-in, whose card would have ended too.
Either command still answers only once all is signed.

**Test.** `a_revocation_and_a_closing_are_not_refused_while_a_walk_in_is_awaited`, which failed without the fix. No test has one come during a sheet.
