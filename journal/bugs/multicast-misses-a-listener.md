# A listener whom multicast did not reach lost the start of every press

Area: transport. Status: fixed.

**Found by** a trial of the program as a deployment would use it, with real processes, and by the check from outside.

**How it showed.** Behind a firewall, on the far one of two LANs that one laptop joins, pruned by a switch or with the
port taken, a listener lost 0.7 to 1.8 s of press after press. When multicast stopped on links of 90 ms, everybody lost 520 ms.

**Causes.**

- Equal labels were taken to mean that two members hear each other. But a deaf member still sends, so the others took its
  label and its own beacons kept that alive. And a host on two networks carries one label to both.
- A listener who gets nothing of a talk complains only once a bulletin has named the talker twice. Its no was forgotten after 1.5 s.
- A stall took a complaint, a question and its answer to end: two round trips.

**Fix.**

- A talk begins with a roll of the listeners: all in a camp of up to 13, or while one keeps saying no, and otherwise the lowest and highest address.
- Two noes stand until a yes. The deaf are asked again every 1.4 s while we talk.
- A camp always has two senders. Whoever hears none for 6 s takes a high label, which nobody follows.
- Over a round trip of 110 ms, two listeners' complaints give multicast up at once.

**Tests.** The last four in `crates/media/tests/media/multicast.rs`, and `listener_without_multicast`,
`base_on_two_networks` and `multicast_stops` in `checks/faults`.

**Cost.** Two small packets for each listener and talk in a small camp, and about one more beacon in two seconds. The wire is as it was.

A camp of over 13, and one listener on slow links, were [mended later](one-narrow-listener.md).

**Failed tries.**

- A whole roll in every camp. Each question opens a link, so `shared_radio` took 70% of the air instead of 51%, and
  collapsed on 2 seeds of 8. `long_range` broke promise 5 on 4. Unicast until each listener confirms would cost more still.
- Letting one no stand. Nobody is asked behind a queue, so the unicast that a chance no had won kept the queue full: gaps of 9 s on `long_range`.
