# A takeover never ended

Area: membership. Status: fixed.

**Found by** the tracing of the search's failures.

**How it showed.** After a heal nobody was seated again, though a majority was healthy.

**Cause.** A member began a first phase, and the leader promised. Those who were a view behind saw a
healthy leader, and refused. The candidate could not give up once anybody had promised, so it began round after
round, and the leader deferred to each.

**Fix.** The reason to finish such a ballot is that the leader may not know that it is outbid. A leader
that has promised does know. So a slow, uncontested first phase is then given up, and the leader
runs its own, to which all agree.

**Tests.** `takeover_livelock_*` in `found`. It costs nothing.
