# What a device costs at rest

Area: speed. Status: measured.

## The problem

A device on one silent channel took 2.2% of a core and woke 220 times a second. 200 of those were the microphone and the loudspeaker, which ran for nobody.
The targets were 0.15% and 10 wakes, 0.5% on sixteen channels, and 0.8% while listening. [Those for the processor are missed](../bench/RESULTS.md#at-rest).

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

## Timers that sent nothing

A follower of a silent channel sends two beats a second and gets two bulletins, but its thread woke 15 times. Counting which timer was due put eight on the membership.
The lookout took five turns a second with nobody to knock at, and a follower set a timer for the bulletin that only a hub sends. Without both it wakes 7 or 8 times. They were not measured apart.

That showed that a branch which the person has left had no timer for its end, and had lived off the needless one.

## Sixteen channels

| Option | Verdict |
| --- | --- |
| Slack for all timers, in the driver | Not built. The simulator would never see it |
| A beat rides on the bulletin's wake | Not built. All of a radio's members would then send at once |
| One phase for each device, which beats and bulletins reach by coming early | Chosen. None is ever later than it was, and a device in one call or under a cap is as before |

With the timers above, that took the median device from 2.7% and 117 wakes to 0.9% and 26, in one run of each on a busy machine. One that leads no channel took 0.5% and 13.

## What is left

The profile is flat, and a wake costs 100 to 200 µs on a busy virtual machine, so only fewer wakes would help. A listener wakes 50 times a second for frames and 100 for the loudspeaker.
Two blocks to a wake would save a third of those, and leave a card's buffer of 40 ms with 20 in hand. That was not risked with no real card to try it on, and would not reach the target.

A bare sleep and wake costs 33 µs on the same machine. So a listener's 163 wakes are 0.54% before any work, against a target of 0.8.
A trace of a silent follower shows 7.4 wakes a second of about 230 µs each: two beats, two bulletins, the session's review, and about two timers that send nothing. No function of Muster's has over 1.2% of them.
Without those timers it might just reach 0.15%. That was not tried.
