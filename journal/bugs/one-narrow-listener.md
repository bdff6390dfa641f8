# One listener among many missed multicast for seconds

Area: transport. Status: fixed.

**Found by** the tester who tried to break the fixes of stuck calls and gaps, and by `multicast_fails` in the check from outside.
It is what was left of [audio that was too long for its path](audio-too-long-for-its-path.md) and of [listeners whom multicast misses](multicast-misses-a-listener.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Twelve talk, and one's path narrows to 576 bytes. It misses up to 3.5 s of seven of them | Only four listeners complain of a stall, unless they hear no multicast at all. This one still heard bulletins and slices. Its repairs were too long for it as well | Every listener reports a stall once. That one report gets it unicast, which is short, while its path is tested |
| The same among twenty who all talk | A listener in such a chorus had three complaints to spend | That holds only while more than eight multicast streams still come |
| Ten talk on links of 90 ms, and multicast stops: silences of 501 to 522 ms | Most listeners left 170 ms to the four, which on top of two bundles and a round trip makes 510 | Half of that in a call of up to 16, or over a round trip of 110 ms |
| In a camp of over 13, one who has just lost multicast misses a second or two of a press | The roll asked only two | It asks the rest too, in a frame that is answered only by a no |

**Tests.** `a_listener_whose_path_narrows_keeps_hearing_a_camp_that_all_talk` in `traps`. In `crates/media/tests/media/multicast.rs`, those of a large camp's
press and of ten who all talk. The last counts silence, as the check from outside does: the frames that are missed came to only 360 ms.

**Cost.** Up to 60 small packets a second in a large camp, and one report from each listener when one of several talkers dies. The wire has a new
frame, which earlier releases ignore.

Quick presses, newcomers and a press after a queue were [mended later](deaf-listener-in-a-large-camp.md), where what is left is listed.

**Failed tries.**

- All of this whatever the air. `shared_radio` collapsed on two seeds of four, so a device that has met a queue keeps the old thrift.
- A quiet roll for every talk. Each of `shared_radio`'s seven arrivals a second begins one, and it took 59% of the air instead of 51%. A newcomer therefore starts with none saved.
- Unicast for all who complain. Members who lack the newest key then made a talker give multicast up.
