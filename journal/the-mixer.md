# A dispatcher's mixer, and one press on several channels

Area: screens. Status: decided.

## The problem

Sixteen channels were mixed at one level, and the microphone went to one. The page also lost what mattered among many channels, on a small phone, and with large text.

## Where the mix is made

| Option | Verdict |
| --- | --- |
| A stream for each channel to the page, and gains there | The system's loudspeaker and a handset would have no mixer, and an urgent press would depend on the page |
| Drop a muted channel's frames | Cheapest, but its tile could not show who speaks, and its talk could not be replayed |
| Each frame comes to the ears with its channel's route | Chosen. One fader for each speaker does volume, ear, the chosen channel's priority and the urgent press, and replaces the urgent press's own ducking |

The ears make a mono mix beside the stereo one. Averaging the two sides would have made a channel in one ear 6 dB quieter on a handset.

A muted listener says that it cannot hear. Otherwise a medic would read "Heard by 1 of 1" of a dispatcher who hears nothing. The cost is that a speaker who doubts the link to it does not
send on the chance, so there an urgent press may be known first by its alert.

## One press on several

One encoder for each channel would cost sixteen times the CPU, and somebody on two of them would hear two copies, out of step. So the same frame goes to each call, under that call's key, and a listener's one
buffer for that speaker takes it once. A join on any of them restarts the encoder for all, as it already did.

Each frame holds a copy of the one before, so a channel that is added in mid-sentence would get 20 ms that was not for it. Any change of the set therefore mutes, and the two frames that end a press go to the old set.
The set is not remembered, and choosing any one call clears it: talking to more people than one thinks is the worse mistake.

## Frozen channels

Each had its own card, below the lists of all before it: twelve pushed the chosen one 4,300 px down. Putting the chosen one first would only have hidden the others' Regroup. They now share one card below the tiles.

## Not done

A newcomer is still not told that a vote on it is under way. The door sends no such word, so that is a change of the protocol.
