# A listener in a large camp missed the start of a press

Area: transport. Status: partly fixed.

**Found by** the tester who tried to break [the earlier fix](one-narrow-listener.md), and by `multicast_fails` in the check from outside.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One who had just lost multicast missed 0.8 to 3 s of a press that was the fifth in a second, or came after a queue | Such a talk had no roll, and each talker had to find the listener for itself | A talk that meets no other always has a roll, a newcomer's too. Up to four talkers have one after a queue. Whoever gets a no multicasts that listener's name, and the others send it unicast until it says yes |
| Ten talk on links of 90 ms and their paths narrow to 576 bytes. One or two pairs were silent for 520 to 605 ms | The repairs were too long and were lost. So the link seemed bad, and its bundles were doubled, which made them too long as well | While a camp mate reports a stall, the plain bundle goes beside the doubled one |

**Tests.** In `crates/media/tests/media/multicast.rs`, those of quick presses, of a talk that joins another, and of presses after a queue. None has a newcomer talk.
`narrow_ten` in `found` had a silence of over 500 ms on 8 seeds of 60, and now on none. The second cause was traced in the simulator, and the story with real processes was not run again.

**Cost.** One small packet for each listener of a press that had no roll before. A no that was chance costs each talker a stream for about a round trip. The wire has a new
frame, which earlier releases ignore.

**Left,** with marked tests. Both need a queue in the last minute.

- Six who press together call no roll, and a listener who has just lost multicast can miss seconds of them.
- Among twelve who all talk, one whose path narrows misses up to 3.4 s (`narrow_after_a_queue`).

**Failed tries.**

- Believing the name however many talk. Fifty talkers then each sent three more streams, and `radio_storm` collapsed. The names that were left from before
  they all began were enough for gaps of 580 ms, so they are forgotten once more than four talk.
- Naming only those who have said no twice. That came 760 ms into the next talk.
- Unicast for every listener until it has confirmed multicast was not tried. It would not help one who confirmed and then lost it, which is every case here.
