# What a device costs at rest

## The problem

A device on one silent channel took 2.2% of a core and woke 220 times a second. 200 of those were the microphone and the loudspeaker, which ran for nobody.
The targets were 0.15% and 10 wakes, 0.5% on sixteen channels, and 0.8% while listening. [All are missed](../docs/performance.md#at-rest).

## Sound sleeps

| Option | Verdict |
| --- | --- |
| Close the devices in silence | Not built. Opening one took over 1.5 s once, under Wine on a busy machine |
| Keep them open and stopped, and start them for sound or a press | Chosen. At rest the two threads together now wake less than once a second |
| The same for every microphone | A slow one would clip the first word. So each start is timed, and one that takes over 60 ms runs on |

The jitter buffers count time in blocks, so after a rest they are first given the silence that they missed. The echo canceller keeps what it has learned of the room.

`checks/devices/call.py` lets both devices stop, on PulseAudio's null sinks, and then needs over 2.8 s of a message of 3. Nothing times the microphone's first word, and no real card was tried.

While listening, the loudspeaker's thread takes 0.7 to 0.8% in 100 wakes, and the peer's 0.8 to 1.0% in 65. Longer blocks would save wakes and add delay, and were not tried.

## A member that never settles

In 3 of 12 silent channels of four, one member woke about 115 times a second and took 2.3 to 2.8%, where the rest woke 17 times. The first run did not show it, and it was wrongly taken for mended.
Printing the round's state at each busy tick gave the same line for all six such members: an answer was awaited, and nothing had been promised.

`open_for` counted any vote that was on its way to the disk as an answer in this round. If the certificate overtakes the write, that is a vote for the view just installed, and nothing ever cleared it.
The member ticked every 20 ms and probed until the next view.

The cure is one line, which clears the answer when nothing is promised. Its test counts 101 wakes in 2 s without it.

## What is left

Under `strace` a follower of a silent channel sends two beats a second and gets two bulletins. About ten more wakes are timers that send nothing. The leader also wakes for each member's beat.
Each channel has timers of its own, which is why sixteen cost so much. A trial on `783b1573` had all of a device's calls beat together, and took sixteen from 3.8% to 2.5%, but one of its four runs broke a promise. That was not traced, or tried again.
