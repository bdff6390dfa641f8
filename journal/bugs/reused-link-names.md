# A new link took the name of a closed one

Area: transport. Status: fixed.

**Found by** an audit (a model), by reading. An earlier crash had the same cause, and was mended by clearing its holders one by one.

**How it showed.** It never did again. The queues of what waits to leave, a camp's soloist and a bridge's leases still kept the names of closed links. By reading, the next link could get an extra turn, a late beacon, or a repeat of somebody else's multicast.

**Cause.** A link was named by its place in the table, which the next link got.

**Fix.** The name also holds a serial number, so an old one leads nowhere. Five of the clearings are gone.

**Test.** `the_name_of_a_closed_link_never_leads_to_the_next`, in `muster-link`.

**Cost.** None measured.
