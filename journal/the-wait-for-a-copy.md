# The wait for a lost frame's copy

## The problem

Mouth to ear is 89 ms between two people, and the aim is 70 with no loss of intelligibility. [The buffer](jitter-buffer.md) waits one frame longer than it must,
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

## Why none is kept

Each one loses intelligibility where frames are lost. The best gives 20 ms for 0.002 of STOI at 1% loss, and for 0.007 at 10%, and still misses 80 ms at p95. The extra frame also covers a
listener's own late wakes, which these runs leave out. If 0.002 is ever judged a fair price, the second rule is the one to take, with a longer memory of loss.
Among three or more the rest is the bundles, which no buffer can give back.
