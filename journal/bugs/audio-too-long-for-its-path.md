# Audio that was too long for a path was lost for good

Area: transport. Status: fixed.

**Found by** the review of limits and long life, and the check from outside.

**How it showed.** Two camps on paths of 576 bytes played 77% of their frames, with gaps of up to 12 s. In one camp multicast was
given up and tried again without end. With frames and paths of 1,000 bytes, a call of four did not form.
Among fifty neighbours, multicast DNS packets had 1,459 bytes, against the manual's 1,280.

**Cause.** Only a stuck message or knock had a path tested, and media is never stuck. A multicast was never sliced, and the
short beacons that test it always passed. The multicast DNS library fills an Ethernet frame unless it is told otherwise.

**Fix.** A path is tested when long media first takes it, and when a listener misses long media. Paths that wait for their test are
taken to be narrow once two others have proved so, or one within the camp. A multicast is sliced while any path in the camp is narrow. The library is given the limit.

**Tests.** `narrow_camps` and `narrow_frames` in `found`; `narrow_multicast` and `long_mdns` in `checks/faults`.

**Cost.** One hail of 1,232 bytes for a path that carries long media, and at most one for every eight such datagrams. A large mesh
tests [only some paths](checks-of-paths-fill-a-radio.md). One narrow
member doubles the packets of its camp's long multicasts. Earlier releases already join slices, wherever they were addressed.

**Failed try.** Testing on any complaint while anything long had left. Shards are long, so a crowded radio was sent long hails just when it was full.
