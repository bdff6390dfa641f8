# Open: a device goes on believing in a queue that has gone

Area: transport. Status: open.

**Found by** the fault search: seed 181008631.

**How it shows.** On an idle Wi-Fi, a call with a quorum seated nobody for 64 s. Its one member with the key sent about 14 small datagrams a second, and no proposal or promise of its arrived.

**Causes.**

1. A sender's first datagram is taken to have met the queue that then stands (`Waits::begin`). Here that was 162 ms, but the datagram took 4 ms. So all its later ones seemed to have waited, less 1 ms in 4 s for drift.
2. By reading, a wait that lasts is put down to the route only if a datagram comes 1.2 to 1.5 s after the last look. In a silent call they can be further apart.
3. A queue that stands is feared more, so the device paced its control for one of 530 ms. By reading, long messages get a turn among the short ones only under a cap. Answers to knocks took every turn.

**Test.** `queue_that_has_gone` in `found`, marked. It fails on its own seed only.

**Not tried.** A round trip on a link could bound the wait that its stamps are taken to show, as it bounds a claimed queue. Long messages could get their turn behind any queue.
Both change the timing on every full radio.
