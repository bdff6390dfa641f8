# The alarms of safety that earlier searches had left

Area: testing. Status: partly fixed.

A model that wrote none of the code concerned went through them. Only the first could be settled, since the rest no longer replay.

## A speaker is heard by a device that another call has just expelled

Seed 100000151004259. **The checker was wrong.**

1. Peers 1 and 4 are a call of their own. At 15.25 s the channel's other call expels peer 0. Neither of the two is shown that.
2. At 16.75 s peer 1 restarts, and the two recover their call.
3. At 16.88 s they admit peer 0 by an ordinary vote, and it hears them.

The microphone gained its listener by its own branch's vote, and a ban holds only where it is known. With no restart the same vote raises no alarm.
The checker excused a signer of a recovery only if nobody who had *ever* sat in the call's line knew of the ban. Peer 3 did, but had been dropped from that line before the ban was voted.

It now counts only those who had a seat there once the ban existed. The three older tests of that rule pass unchanged, and `nor_is_one_whose_holder_was_dropped_before_it_was_voted` shows both sides of the new one.
Nobody else has judged that change yet.

## Those that do not replay

| Alarm | Now | Verdict |
| --- | --- | --- |
| [Three frames sealed in a branch that was left](the-session-in-the-simulator.md), beside somebody known to be barred | Seed 2000000077 holds | **Open.** By reading there is one way. `Peer::speak` lets a branch handle what has arrived, and its relatives learn of a new ban only at the peer's next turn. Frames that are given in one wake can fall between. A driver with stints holds the vote while it speaks, which closes that. It was not shown |
| [A text opened by two who had no seat](help-from-the-network.md) | Seed 77000100318 holds, with that aid too | Not traced |
| [More frames played than spoken](promise-check.md), 31 times | It was a run of real processes, and was not repeated | Not traced |
| [Two lists for one view](stuck-with-guests.md) | Seed 100000102001611 holds | Not traced further |
| [Wrong counts of a text's readers](thin-waits.md) | Seeds 1000770001106 and 1000950001480 hold | Not traced |
| [A third expulsion misleads a member who only upheld a bar](bugs/second-expulsion-cleared-a-guest.md) | Lines have replaced that code, and the model of lines holds | Not retried on real processes, nor was its neighbour after an upgrade |

A seed that holds on a later build shows nothing, since any change of timing deals it anew.
