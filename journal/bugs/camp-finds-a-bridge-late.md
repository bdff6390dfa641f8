# A small camp took seconds to find a bridge in mid-talk

Area: transport. Status: fixed.

**Found by** the tester of radios, with real processes: a talker in a multicasting call of 16 lost its path to three listeners, who missed 0.7 to 4.8 s.
It was traced in the simulator, and not rerun with real processes.

**Cause.** It was not the budget for tries, as had been guessed.

- A camp of 14 to 16 counted as small, so its listeners searched and did not plead. But a search among over 12 tries one relay at a time, and backs off.
- In a larger camp a listener pleaded through one member, and then one more. If both were behind the cut, it waited for two bulletins.

**Fix.** In a camp that has met no queue or cap, listeners plead from 14 members on. Each pleads through as many members as make about 64 pleas in all: four in a camp of 16, and one from 34 on.

**Test.** `camp_cut_in_mid_talk` in `found`, which failed on three seeds of nine. Of 40 generated camps of 16 to 30 with such a cut, 13 broke `time` before and none after.
The fix was chosen on those 40.

**Cost.** A talker's death in a camp of 16 draws about as many pleas as one in a camp of 60 did: two rounds of 60 datagrams of 62 bytes.

**Beside it.** A relay dropped what it was to pass on behind a cap that it had only assumed at the start of its own talk. That cost a bridged pair 1.2 s in one generated split.
It now does so only for a cap that it has measured. The test is `a_relay_drops_no_audio_for_a_cap_that_it_only_assumes`.

**What remains.** [A cut in a silence](path-that-fails-in-a-silence.md).

**Failed tries.**

| Try | Result |
| --- | --- |
| A plea too when the bulletin names a talker whom we do not hear | Of 24 camps with cuts between presses, the same nine broke `time` |
| Leaving what went to an old address or a dead relay out of the network's loss, which puts off searches | No change in 500 fresh splits, and none that mattered in 150 moves |
