# The only bridge of a partial cut throttles itself, and is found late

Area: transport. Status: open.

**Found by** the pinned seed 6 of `lab_dropped_follow_a_closing`, once [a question about a ban waited for the dropped](../whose-answers-count.md). That ban came 1.2 s later, at 8.2 s, which dealt the rest of the run anew.

**How it showed.** A partial cut at 16.35 s leaves peer 3 as the only bridge. Four pairs miss 540 to 560 ms of each other, and peer 4 misses 840 ms of peer 3 itself.

**Cause,** from the timeline of packets. No vote is open then. At 16.08 s, before the cut, peer 3's talk falls from four packets every 20 ms to two every 120 ms, though its uplink has no cap.
The links have 25 ms of jitter and 5% loss, so that is most likely a false cap; the controller's own state was not read. Peers 0 and 1 ask peer 3 several times from 16.5 s on, it sends them little, and their rounds double.

**It is older.** 53cce0b4 has the same gap at the same cut on seed 206. Seeds 298 and 408 fail alike on both builds, at an earlier cut.

| Build | Seeds 1 to 200 | Seeds 201 to 600 |
| --- | --- | --- |
| 53cce0b4 | 1 fails | 7 |
| With the mends of votes and guests | 5 | 6 |
| And with the patch | Not played | 2 |

None fails on safety. Each was played by `muster lab sim crates/lab/tests/found/lab_dropped_follow_a_closing.toml --out DIR --seed N`.

**The attempt.** [A patch](../a-false-cap-at-the-only-bridge.patch) takes no first cap that no timing probe has met a queue for, and gives a cheap search two more rounds before they double.
Seed 6 then holds, but the patch deals it anew from 1.2 s, so that shows nothing. Two against six is within chance, and the two halves were not measured apart.
Three directed scenarios of five peers, with that jitter and up to 10% loss, did not show the fault on any of 650 runs, so there is no test that could prove a mend.
The patch would deal other pinned seeds anew, and may find real caps later. It is not in the product.

**The mark** on seed 6 is gone. Later changes of timing dealt that seed again, which proves no mend.
