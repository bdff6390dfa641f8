# `--uplink-kbit` does not bind all traffic, and can keep a channel shut

Area: transport. Status: open.

**Found by** a tester (a model), with real processes. Each showed in 3 runs of 3.

**It sends more.** A carrier that states 120 kbit/s sends about 400 for one talker and four listeners. A dispatcher who states 64, and talks while an order's voice goes to eight people, sends 117.
Both go straight to the socket (`introducing/carried.rs`, `peer/extras.rs`). By reading, a laptop's limit is not passed to its handsets either.

**Two stay apart.** Two card holders start on an idle network, each with the other's address, and one states 64 kbit/s. Of 90 such pairs, 15 were apart after 90 s. None was at 120, or with no limit.
Probably each knocks once a second, and `links/knocking.rs` withholds an answer for the 60 ms in which its own knock jams the uplink. So two that are in step stay so.

**Test.** `a_carrier_keeps_to_its_stated_uplink` in `crates/node/tests/ringing/open.rs` is expected to fail. The pair needs bad luck, and has none.
