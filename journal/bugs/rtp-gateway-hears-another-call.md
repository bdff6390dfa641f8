# Two multicast gateways on one host gave one call to another

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes. 0.4.0 had it too.

**How it showed.** A host had a gateway for each of two calls, with one group on two LANs, or with two groups and `--rtp-listen 0.0.0.0:5004`. One call heard all of the other.

**Cause.** Linux gives a socket the multicast that any socket of the host has joined, on any interface, unless `IP_MULTICAST_ALL` is off. Binding to the group had hidden half of that, and `--rtp-listen` undid it.

**Fix.** The option is off, and a gateway on a group always binds to the group. It takes only what it has joined itself, where it has joined.

**Test.** `gateways_on_one_host_each_take_only_their_own_group_on_their_own_network`.

**Cost.** A gateway on a group no longer takes unicast through `--rtp-listen`, since nothing tells which gateway of a port that is for. Windows cannot bind to a group, and still takes it. Only Linux was run.
