# A returner in reach of only one member is slow to find it

Area: transport. Status: open.

**Found by** a developer (a model), in [simulated partial cuts](../late-is-not-lost.md#real-cuts-are-still-bridged), and by a tester (a model), with real processes. It is as old as `b0ae8d40` at least.

**How it shows.** Members who were dropped come back in reach of just one of the rest, who could relay for them.

| Simulated | One returner is apart for |
| --- | --- |
| Three of 24 who all talk, on links of 25 ms; three seeds | 1.6 to 2.6 s, and 1.3 to 2.7 on `b0ae8d40` |
| The same with two talkers, on links of 70 ms | 1.1 to 8 s |
| One of a silent 30 on one Wi-Fi; 16 seeds | 0.5 to 17 s, and over 10 s on six |

With real processes, one of a quiet 30 waited up to 28 s, on both builds, and for 0.4 s at most when it came back in reach of all. With one talker and no multicast, a returner to 18 took under a second.

**Cause.** Nearly all of the wait comes before the proposal: 2.5 s of 2.9 in the first of those runs. By reading, `Bout::take_turn` tries one other member's door in every second turn, the turns slow down, and nothing points to a member who is quiet. [Nobody relays for it](dropped-pair-is-cut.md) until it has a seat.

**No fix was tried.** To knock at more doors would cost every cut packets, for as long as it lasts.

**Tests.** Two are expected to fail. `returners_behind_one_bridge` in `found` shows the gap on every seed.
`a_returner_in_reach_of_one_member_has_its_seat_in_ten_seconds` in `crates/lab/tests/traps/bridges.rs` plays up to 28 doors, and stops at the first that takes over 10 s.
