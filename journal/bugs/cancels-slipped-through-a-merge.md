# Cancelled tickets slipped through a merge in three more ways

Area: secrecy. Status: fixed.

**Found by** two testers (models), with real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The holder of a cancelled ticket was left out, but whom it had invited got in. So did whom an expelled device invited in a regroup | Only a ticket that named another branch was held against the cancels | So is one from anybody whom the winner does not list. The guide names those |
| A ticket that was used after a cancel got in, if a merge had repeated that cancel since. Never released | The winner dated the cancel from the repeat | The scout says that it repeats one, and how old that is (`Message::Repeated`) |
| A good newcomer was stranded when another call fetched its own. Never released | Nobody had told the guide the cancels, since it had drawn the winner's ticket itself | Such a guide goes by its own list |

An innocent newcomer's own guest needs no rule. The guide repeats its word, and by then the winner lists that newcomer.

**Tests.** Four in `crates/lab/tests/secrecy/tickets.rs`, each seen to fail, and each but the last with the innocent case too.

**Not taken.** To save who gave the ticket, which would cost each entrant of a successor a write. After a restart, the newcomer assumes that it was any of those whom the guide names.

**Cost.** So a restarted newcomer can be stranded, if the winner's cancel came before its seat and its call lists another such device. So can one whose own newcomer host has hung up. Each needs a new ticket.
A merge that repeats a cancel sends one more message to each member.

**When the cancellers move.** They were seated beside whoever had used the ticket in the winner. Now they fetch the other call instead, if it has that ticket open, has a newcomer, and fewer of their old list than they are (`overruling.rs`).
A marked form of its test failed before.

**What remains.** That cannot serve against the original, which never gives way, or a larger call, which the bars of the few would then bind. `nor_do_they_follow_more` is marked.
By reading, a cancel that a channel's device repeats from an earlier call is still dated from the repeat.

**Since then,** [lines](../own-tickets.md) have replaced all of this, and mended what remained.
