# A lost tablet's guest heard those who held its notice

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The base took the notice for a lost tablet. Its finder then joined the channel beside a patrol, and invited a laptop. After the merge the tablet was put out, but the laptop heard the base, and nobody was asked.

**Cause.** A device counted a host as revoked only once one of its views had listed that host. That was then taken for a new ban, which spares all who are listed, the guest included. A deputy's revocation never counted.

**Fix.** Each reading of a view's lines asks whether each host in them is out. Nothing is saved for that, so it holds for a host that was never listed or has gone, and ends if the host is let back.
A guest is spared only if this device listed it, and did not doubt it, when it learnt of the host.

| Option | Why not |
| --- | --- |
| Treat every notice as a ban in every call | Any notice would end the trust in a call's first ticket, and everybody who came by that would be doubted |
| Spare nobody | It is simpler. But a team whose leader drops her tablet in the river would all stop hearing each other |

**Tests.** `a_lost_devices_later_guest_hears_nobody_who_knew`, for the office and a deputy, a merge and a join, and a host that stays or goes. `a_guest_who_was_there_at_the_revocation_hears_on_through_a_restart` guards the other side.

**Cost.** One look-up for each host, at each view, notice and deed. Somebody who enters with the notice is asked about a guest whom the others have spared.

**Not covered.** A call's first ticket leaves no line, so its guests name no host.
