# The map was told old places as new, and not told at all

Area: messages. Status: fixed.

**Found by** two testers (models), with a real `gpsd` and stand-ins for the map.

**How it showed.** An alert 20 s after the last fix was a GPS fix of that moment, and one with no position was put at its sender's earlier place. On a LAN with no default route, ATAK's own group got nothing. A server that was away for a second never learned of a cancel.

**Cause.** `start` was always now. No interface was chosen for multicast. An event that failed was dropped, and only standing alerts were repeated.

**Fix.** `start` is the time of the fix, as the schema's validity interval allows. From 10 s on the remarks give the age, and the accuracy is left out. Multicast goes out on each LAN that the peer listens on. The latest event about each thing is kept until it has gone out, and a cancel is repeated for as long as its alert could stand.

**Test.** In `muster-session`: `an_old_fix_is_dated_and_said_to_be_old`, `a_server_that_was_away_is_told_how_an_alert_stands_now` and `multicast_leaves_where_the_peer_listens_whatever_the_routes_say`.

**Cost.** A device on several LANs sends a group's events to all of them, unless `--listen` names one.
