# A gateway whose source paused went deaf

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The receiver's pipe was written only while its squelch was open. Once `--timeout` had passed since the first transmission, the gateway said `stuck_open`, and passed on no other.

**Cause.** The receiving half kept time only by the blocks that it was given. So no pause closed its squelch, the last 80 ms of a transmission waited for the next, and the rig's word of a busy frequency went unread.

**Fix.** A thread gives it a block of nothing every 10 ms while the source pauses. Plain silence would not do: the squelch would take the source's hiss for talk afterwards.

**Test.** `each_transmission_of_a_source_that_pauses_is_one_of_its_own`.

**Cost.** One more thread in a gateway.
