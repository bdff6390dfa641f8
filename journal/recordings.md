# A file for each transmission, and the form made of several logs

Area: log. Status: decided.

## The problem

A recorder mixed all its channels into one WAV, with no names or times, at 346 MB an hour whether or not anybody spoke. A full disk ended it for good.
The log could not be cut to a period, or merged with another device's, and an operator hands in one ICS 309 for each shift.

## What a transmission is

The log already cut talk into stretches, and so does the replay. A third cutter in the recorder would now and then disagree with the log about a pause of just a second,
and a row would point at the wrong file. So the log's stretch owns the recording: it begins with the first frame of voice, and ends when the stretch is dropped.

| Option | Verdict |
| --- | --- |
| Write the replay's clip when it ends | Least code. A crash loses up to a minute |
| Decode, and write a WAV for each | 23 times the bytes at the default rate, and a decoder for each speaker |
| Wind the frames into Ogg as they come | Chosen. The Opus crate has the muxer |

Frames come out of order, and a file only grows, so each waits 400 ms, the jitter buffer's own limit. With a page of 160 ms and a write every 200 ms, a crash loses 0.8 s at most.
Pages of 160 ms cost 6% in framing, measured on a file of 8 s. A sync runs on a thread of its own, since on a busy disk one can take longer than the second that is promised: the test hangs every sync.

A callsign is known only once its card has been checked, which can be just after the first frame. The tags come first in the file, so the label is renewed during those 400 ms.

## A full disk

Skipping what is said until there is room would meet the letter. But talk is 4 kB a second, so it stays in memory, and each try writes the file from its start.
That also covers a sync that failed, after which the system may have dropped any page, and the likeliest way to make room, which is to move the folder away.

## Merging

Devices with no network have no common time. Merging by the wall clock shows each transmission once for every clock that is more than its length off.

| Option | Verdict |
| --- | --- |
| Trust the clocks | Doubles rows with no warning |
| Log the frame numbers, which are the same everywhere | Exact for talk, but old logs lack them, they start over at a restart, and they do not order what only one device heard |
| One offset for each log, from the shared views | A clock that is 50 ppm off is 2 s out after a shift, longer than many transmissions |
| An offset that each shared view sets, and each shared transmission trims | Chosen |
| Also find a step of the clock by matching the rhythm of the talk | Not built. Among a day's thousands of rows, a chance match would move rows that only one side of a split heard |

Only the chosen one was built. A first view is no landmark, because a straggler enters a successor late.

## Measured

Made-up days of twelve hours on sixteen channels, with uneven talk. Each log misses a tenth of the rows, and its clock is up to 15 minutes and 100 ppm off. One run each, in the tests' build on a busy machine.

| Logs | Transmissions | Rows of the form | Time |
| --- | --- | --- | --- |
| 3 | 181 | 181 | Not timed |
| 8 | 58,136 | 58,135 | 3.6 s |

With real processes and 45% loss for three seconds, 373 frames of 398 arrived. The file lasted 7.95 s in `opusinfo`, `opusdec` and `ffmpeg` alike, and none of them warned.
