# A merge stranded good newcomers, and let a cancelled ticket through

**Found by** two testers (models), with real processes. It came with [an earlier fix](a-few-decided-for-all-at-a-merge.md).

**How it showed.** Somebody joined a regrouped call on another branch's ticket. The merge left them out though the ticket was cancelled only later, or never.
Yet a ticket that was used after its cancel got through, if the call had closed or regrouped since.

**Cause.** The newcomer took no voucher in the branch that it had been led to, whatever had become of its ticket, and took any in a successor.

**Fix.** The mark goes with the person through closings and regroups. The winner names its cancelled tickets with their ages, and the newcomer declines only for a cancel that is not known to be later than its seat (`merging/escorting.rs`).

**Tests.** The four of `crates/lab/tests/secrecy/tickets.rs`, which all failed before. The second tester's scripts pass in four forms, once each.

**Cost.** Up to 12 bytes for each cancelled ticket, with each secret and voucher.

**What remains,** by reading and with no test. Ages are not saved, so a restart of the newcomer, or of all who saw the cancel, still strands it. So does a guide who has not been told the cancels.
A message that is held up makes a cancel seem later by as much. In the script, the newcomer is still told to ask for a ticket, a moment before it is taken along.
