# A paused receiver showed a cap, and jitter kept it

Area: transport. Status: fixed.

**Found by** tracing `bridged_returner` in `found`, which had been marked as a bridge that is found late.

**How it showed.** On links with no cap and 25 ms of jitter, a talker believed in 32 kbit/s for 20 s. It dropped half of its bundles, and
listeners missed 520 ms.

**Causes.**

1. A receiver was paused between the two marks of one train. They arrived a second apart, and that one train was taken for a cap.
2. The other talkers started from that talker's cap, as they should.
3. Nothing could lift it. [Shuffled marks may only lower a cap](caps-not-found.md), and jitter of 12 to 25 ms looks like a shuffle in one train of 25.
   Only rough weather was exempt, which takes over 25 ms. That rule was newer than the second release.

**Fix.** One train whose head met no queue shows no cap under 90 kbit/s. Marks count as shuffled only while the replies are steady.

**Tests.** Those of `uplink/rate.rs`, and `bridged_returner`.

**Cost.** A cap under 90 kbit/s takes a second train to find.

**What remains.** A stall of under 145 ms between two marks, a lost mark at the start of a talk, or jitter can still give a cap of 90 kbit/s or more.
In two traced runs that lasted 1.5 and over 3 s, since a talker who believes it sends bursts that are too short to refute it.
It made a gap only where a path broke meanwhile.
