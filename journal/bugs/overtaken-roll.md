# A signer forgot the roll that was finished

Area: membership. Status: fixed.

**Found by** the fault search.

**How it showed.** The search found a successor that was frozen from its first view, with two of its seats empty.

**Cause.** A founder drew up a second roll, and the two crossed on the way. Each signer kept only the last to come, and ignored the end of the other.

**Fix.** A signer keeps each founder's last four. A founder that is done says so to any late signature, whichever roll that is for.

**Test.** `overtaken_roll` in `found`. There is no cost.
