# A gateway sends only while there is sound

Area: equipment. Status: decided.

## The problem

A sound card never stops, so a gateway sent 50 frames a second for ever. The log had it speaking for 30 s where its radio spoke for 4.
On an uplink of 96 kbit/s it took room from the only real talker, of whose frames 75 to 79% arrived.

## Options

| Option | Verdict |
| --- | --- |
| Listeners log only frames that decode to sound | It mends the log and not the link |
| Opus's own silence mode | Its frames vary in size, which gives away what is said |
| A fixed threshold | At −45 dB, where the screens show speech, a radio that is turned down would be cut off. Much lower, a cheap card's hiss holds it open |
| A threshold 9 dB above the hiss, kept between −71 and −45 dB | Chosen. The upper bound means that no steady tone is ever taken for hiss. The offset of a cheap card is taken out first |

Only the last was built.

## The first word

A word can begin below any threshold. A delay line would save it, and add its length to all speech. Instead the last five unsent frames are kept, and
leave at once when the squelch opens. The listener's buffer takes that for jitter, and gives the 100 ms back later. It closes after a second of silence,
the pause after which the log ends a row too.

The frames are kept as samples, and encoded only then, by a new encoder. Encoding all along and holding back the frames looked simpler. But the peer tells of a newcomer only by
refusing a frame, so after a join in the silence the first word would have been refused as too old.

An urgent press travels on frames, so it holds the squelch open. A person's button has none: there the silence is meant.

## Measured

With real processes, one run each on a busy machine. The share is that of one talker's frames which a listener got, in a call of three with no multicast.

| | Before | After |
| --- | --- | --- |
| The log, for two transmissions of 2 s | One row, 30 s | Two rows, 6.1 s |
| All three share 160 kbit/s | 94% | 100% |
| The listener's link has 96 kbit/s | 97 to 100% | 100% |
| Each uplink has 96 kbit/s | 96 to 99% | 81 to 85% |
| The same, with a recorder in the gateway's place | 83 to 84% | 76 to 86% |

The 75 to 79% was not reproduced. The fourth row is worse, and equals the fifth: a silent gateway is now what a recorder is. A lone talker there loses a sixth of its frames,
and a second talker hid that, most likely by making the bundles longer. That is a fault of thin links, and is open.

## The cost

An eavesdropper now sees when the radio talks, as it does for every person. Each transmission asks for the floor anew, so on a full network it can be held back.
