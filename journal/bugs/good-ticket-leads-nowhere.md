# An open ticket leads nowhere once its giver has gone

Area: merging. Status: open.

**Found by** a tester (a model), with real processes. Each showed in 3 runs of 3, and drawn stories met the first in 2 of 12. The causes are by reading, and no fix was tried.

Nobody has cancelled. The newcomer is on the same LAN, even with `--via` a live member, and exits with 12: *nobody in the call answered*.

**After a regroup.** One of four is cut off, regroups alone, gives a ticket, is merged back and hangs up. The merge opens that ticket in the winner, but only devices that were in a relative answer at its gate (`membership/lineage.rs`).
The same befalls a ticket that it prints *after* the merge, once the call has had a blackout. The adopted ticket is the newest, so it is handed out. Members of an original branch never ask for its secret (`may_lack_one`), so they have no voucher, and the newcomer takes the successor for strangers.

**With `--ask`.** A member gives a ticket and hangs up, and the rest have a blackout. With a ticket that asks, a newcomer believes only a voucher from the ticket's own branch (`membership/vouching.rs`), and follows no recovery's trail. That may be meant for safety, but then the reason given is untrue.

**Tests.** The first two of `crates/lab/tests/stuck/left_out.rs` are expected to fail.
