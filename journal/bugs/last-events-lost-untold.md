# A slow reader lost the last events, and was not told

Area: screens. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A script was 90 events behind `muster join --json` when the peer hung up. It got half of them, no `ended`, and the status 0.

**Cause.** The exit waits a quarter of a second for the printer, and ignored how that ended.

**Fix.** It fails with 1, and says why. To wait longer would let a stuck reader keep the process for ever, and a full pipe has no room for `missed`.

**Test.** `a_peer_whose_reader_has_missed_its_last_events_does_not_exit_with_0`.

**Cost.** None.
