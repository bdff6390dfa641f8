# Multicast: who hears it, and how a speaker knows

Area: transport. Status: decided.

## The problem

On the lab's shared channel a packet costs 200 µs before its first bit. One talker in a call of 60 sent
2,950 packets a second, which is over half of the channel. [The baseline](radio-baseline.md) has the
release's runs. One multicast does the work of 59, but it is slow, unacknowledged and often dropped or held by
access points, and a call may span several radios.

## What was chosen, and what else was weighed

Only the first of each pair below was built. The others were rejected by argument, not by measurement.

**Each datagram is signed with the device's key,** inside a seal under the view's key. The seal alone
would let any member, or a former member with a key that is still accepted, speak as another. A tag for each
listener would add 8 bytes a member, and so more air than the signature's 64 from eight members on.
Delayed disclosure of keys, as in TESLA, would add its delay to every frame.

**Camps are learned from what is heard.** Each member multicasts a short label, and takes over the
smallest that it hears. The roster says who has which. Comparing address prefixes would be wrong behind
bridges, which drop multicast within one subnet, and on meshes, which carry it across several.

**The speaker asks whether its multicast came.** It asks a listener by unicast, now and then. Three noes
give multicast up, and four yeses bring it back. Silence counts for nothing. Falling back when
acknowledgements are missing was the obvious design, but then every death, split or long queue would turn
one packet into sixty, just when there is no room.

**Another camp gets one copy,** which an envoy there multicasts again. Three envoys take turns, so a
dead one costs single bundles, which the next bundle repeats.

## Repeating against mending

Multicast loses 5% for each listener. Either every bundle repeats the one before, or a listener asks
for what it missed. Both are on main, and `WORTH_REPEATING` chooses. For this table it was forced each way,
at `a7bb386`. Two talk in turns for 30 s on the channel of `shared_radio`, with no churn. Three seeds each.

| Members | Air, %: repeat | mend | Frame delay p99, ms: repeat | mend | Played, %: repeat | mend |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 5.2 to 5.5 | 3.8 to 4.0 | 94 | 142 | 99.9 | 99.9 |
| 12 | 5.6 | 5.5 | 93 | 143 | 99.7 to 99.8 | 99.9 |
| 60 | 7.2 | 15.0 to 15.3 | 93 | 144 | 99.7 | 99.9 |
| `radio/camp` | 65 to 67 | 60 to 62 | 98 to 133 | 167 to 175 | 99.9 | 98.6 to 99.7 |

The air is equal at about 12 members, and the guess from arithmetic had been 6. The threshold stays at
six listeners: between there and 12, repeating costs about one point of air and saves 50 ms. With that threshold
`camp` takes 57 to 59%, less than with either rule alone, and on one seed mending alone broke promise 5.

## Wrong guesses

- A listener that cannot open a multicast was taken for one that does not receive it. After a leader died in
  mid-change, half the call lacked the key, said no, and so sent all talkers to unicast. Now a datagram that
  waits for its key counts as having come.
- One lost packet made a listener doubt multicast. At 5% loss somebody among 59 always does.
- Anybody who knows the group can send a camp label. Forged ones gave gaps of 2 s, until a label that
  is only overheard was trusted for 400 ms at most.
- A multicast stream that stalled only questioned multicast, and never the path. Two members who lost each
  other then waited a second for a relay. The check from outside found it, and the lab had not.
