# `--uplink-kbit` was ignored beside a running peer

Area: networks. Status: fixed.

**Found by** a tester (a model): `join --uplink-kbit 40` beside `up` exited with 0, and the device sent 110 kbit/s.

**Cause.** Of what is typed about the network, only `--via` was handed to the running peer.

**Fix.** The rate is handed over too. To refuse it would have broken whoever types it every time. `--no-discovery` and `--audio` are still not handed over.

**Test.** `a_running_peer_takes_the_uplink_that_a_join_states`.
