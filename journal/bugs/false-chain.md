# One false chain stalled a peer for two seconds

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** An expelled member sent an unasked chain of 1,400 views among keys of its own. Every certificate holds, and each was
checked before the base was refused. One thread runs all of a peer's calls.

**Cause.** Whether a majority of our view had voted on top of the base was asked last.

**Fix.** It is asked first, by `is_endorsed`, which checks only the certificates that claim a new voter of ours. A forger
has one such key at most, so the second check fails. Trails use the same function. A message with over 192 legs and steps,
which is twice the longest that is planned, counts as having none.

**Test.** `an_expelled_member_cannot_stall_a_member_with_a_long_false_chain`. It also sends twenty short chains, which a cap
alone would let through. Together they took 4.9 s.

**Cost.** The certificates that prove a jump, usually one or two, are checked twice.

**Not taken.** Taking legs only when they were asked for. A guide sends them unasked, and a forger can make itself be asked.
