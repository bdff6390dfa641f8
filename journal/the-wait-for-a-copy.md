# The wait for a lost frame's copy

Area: voice. Status: decided.

## The problem

Mouth to ear was 89 ms between two people, and the aim is 70 with no loss of intelligibility. [The buffer](jitter-buffer.md) waits one frame longer than it must,
so that a lost frame can be played from its copy in the next. At 1% loss, all frames wait for the sake of one in a hundred.

## The options

[The patch](the-wait-for-a-copy.patch) has them all, chosen by `K` in the environment. Each drops the wait while at most five of the last 150 frames are missing, unless it says otherwise.
They ran through `bench/voice/simulated.py` on a minute of `espeak-ng` speech, with one seed. Cells give the delay's p50 and p95 in ms, and STOI.

| `K` | Rule | 2 people, 1% loss | 3 people, 1% loss | 3 people, 10% loss |
| --- | --- | --- | --- | --- |
| 0 | As it is | 89, 89, 0.977 | 108, 120, 0.974 | 172, 188, 0.962 |
| 1 | No wait | 70, 84, 0.974 | 90, 107, 0.970 | |
| 2 | And when the copy comes too late, the decoder's state is rebuilt from it | 69, 84, 0.976 | 89, 104, 0.972 | 161, 182, 0.955 |
| 6 | And the seam is blended | 69, 84, 0.976 | 89, 104, 0.972 | 161, 182, 0.955 |
| 3 | No wait, but the copy is played late, and the time won back | 72, 89, 0.965 | 90, 107, 0.970 | |
| 5 | Half the wait | 79, 86, 0.976 | 99, 109, 0.972 | |
| 4 | No wait, only while none is missing | 91, 98, 0.969 | 104, 120, 0.966 | |

With no loss or jitter, dropping the wait takes the delay from 79 ms to 60, and costs nothing.

Half of what a made-up frame costs is in the frames after it, which are decoded from a wrong state. Rebuilding that gets it back. Playing the copy late was expected to be best,
since no word is lost, and is the worst: every loss stretches the speech twice. The cautious rule hunts between its two delays.

## What was kept

Each rule by itself loses intelligibility. The second was kept once the encoder could pay for it. On two Piper voices, with three people who send single frames:

| | p50, p95 at 1% loss, ms | STOI at 1% | At 3% | At 10%, two people |
| --- | --- | --- | --- | --- |
| Before, with bundles | 105, 113 | 0.9850 | 0.9776 | 0.9777 |
| No wait on a steady path | 65, 77 | 0.9817 | 0.9841 | 0.9754 |
| And the state rebuilt | 65, 77 | 0.9835 | 0.9845 | 0.9750 |
| And complexity 5, not 3 | 65, 76 | 0.9862 | 0.9875 | 0.9785 |
| No wait, and no copy at all | 65, 77 | 0.9877 | 0.9802 | 0.9492 |

Leaving the copy out is best at 1%, but the speaker would have to learn of loss in time, from its worst listener. Complexity 5 took the encoder from 363 to 522 µs a frame, on a busy machine.

The old tests then found two faults. A speaker whose clock is slow had a frame made up at every 10 ms of drift, and a new speaker's first losses had no copy.
So a block is kept in hand if no recent frame had one to spare, and a path counts as lossy at first. That takes the median from about 65 to about 68.

## Single frames

Bundles added 20 ms among three and 50 among sixty. With two talking, both changes take twelve from 109 to 68 ms, and sixty from 134 to 68. Single frames cost a listener two or three times the wakes, and:

- A LAN with no router and no multicast passed for a link each. One talker among thirty sent about 1,680 packets a second, not 908. Round trips under 10 ms now keep their bundles.
- A cap that appears in mid-sentence fills sooner. `deep_queue_12` failed on 4 of 60 seeds, where it had failed on 1. Late frames looked like cuts, and drew repairs of a kilobyte each.
  Withholding those once three quarters of the listeners had stalled did nothing, since their word comes later. Withholding them at the first stall leaves 3 of 60.
