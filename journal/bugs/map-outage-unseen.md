# A map's outage went unseen, and held back a later alert

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The link to a TCP map dropped packets for 56 s. No trouble was reported, and an alert that was raised after it took 50 s to arrive.

**Cause.** A write that the system had taken counted as delivered, and the next queued behind TCP's back-off. gpsd's connection had the same fault in its opening, which had no time limit.

**Fix.** Both links are made by one function. They fail when data or probes go unanswered for 5 s. The map's is looked at every second, and when it fails, the events of its last 15 s are due again.

**Test.** `a_map_whose_link_drops_packets_is_reported_and_gets_what_it_missed`.

**Cost.** A probe after every 2 s of silence, and a map may get an event twice.
Only Linux has `TCP_USER_TIMEOUT`. Elsewhere the probes find an idle link's outage, and one that begins under a write lasts as long as the system retransmits. That was not run.
