# A merge stranded good newcomers, and let a cancelled ticket through

Area: secrecy. Status: fixed.

**Found by** two testers (models), with real processes. It came with [an earlier fix](a-few-decided-for-all-at-a-merge.md).

**How it showed.** Somebody joined a regrouped call on another branch's ticket. The merge left them out though the ticket was cancelled only later, or never.
Yet a ticket that was used after its cancel got through, if the call had closed or regrouped since.

**Cause.** The newcomer took no voucher in the branch that it had been led to, whatever had become of its ticket, and took any in a successor.

**Fix.** The mark goes with the person through closings and regroups. The winner names its cancelled tickets with their ages, and the newcomer declines only for a cancel that is not known to be later than its seat (`merging/escorting.rs`).

**Tests.** The four of `crates/lab/tests/secrecy/tickets.rs`, which all failed before. The second tester's scripts pass in four forms, once each.

**Cost.** Up to 12 bytes for each cancelled ticket, with each secret and voucher.

**After a restart.** Ages are not saved, so the newcomer's own restart stranded it. Now each member notes since when it has listed the others, and a guide leaves out the cancels that it knows to be later.
`a_restart_of_the_newcomer_changes_neither_verdict` was seen to fail.

**What cannot be mended.** Once all of the newcomer's call have restarted, or all who saw the cancel, no clock has run through both events, and no message has passed between them.
The two orders then leave the same disks, but for wall clocks, which decide nothing. So the newcomer stays out. The last test of that file is marked.

**What remains,** by reading. A message that is held up makes a cancel seem later by as much. In the script, the newcomer is still told to ask for a ticket, a moment before it is taken along.

**Since then,** [lines](../own-tickets.md) have replaced all of this, and mended what remained.
