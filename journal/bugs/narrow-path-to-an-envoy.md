# A talker behind a narrow tunnel was unheard by a camp for half a second

Area: transport. Status: fixed.

**Found by** CI, once: `narrow_path` in `checks/networks` had 520 ms without the member beyond the tunnel. That run was not traced itself. The same layout in the simulator
has gaps of 60 to 360 ms on eight seeds, and silences of up to 480.

**Cause.** A test of a path's width is earned by eight long datagrams of media. A mesh sends that many with one bundle. But a talker outside a camp sends each bundle once, signed and
with the one before, to an envoy. So eight bundles were lost before its first test, and each of the three envoys needs its own. The key changes of the story played no part.

**Fix.** A device that shares no site, in a call where others do, slices a run of long bundles on every path that has yet to answer a test. That needs no word from a listener, which a busy machine holds back.

**Test.** `narrow_to_a_camp` in `found`. The last release misses its bound on eight seeds of eight. Now no frame is lost.

**Cost.** One more packet for each such bundle, 50 a second at most, until the paths have answered.

## What failed

| Slicing | Outcome |
| --- | --- |
| All long media on untested paths | Repairs on wide paths were sliced, which two tests forbid |
| Only after a listener's complaint | Gaps of 120 ms, and no complaint is made behind a queue |
| For every talker, or every one in a call with sites | Tests with full radios failed, where a packet costs more than its bytes. They were not traced to the slices. A talker in a camp multicasts too, and so earns its tests sooner |

**What remains.** A talker in one camp, behind a narrow tunnel to another, still waits for its tests. `silent_listener`, which once showed 500 ms, was not examined: 350 ms of that are its time on no network.
