# A closing ended a crossing whose seat was on the way

Area: merging. Status: fixed.

**Found by** `bar_while_frames_wait` on seed 2, when four more bytes in a view had dealt it new luck: gaps of 520 to 620 ms, both ways.

**How it showed.** A person in a frozen call pressed to follow a relative. 135 ms later their own call closed, and they were alone in its successor. The relative seated them 150 ms after that.
The device held that seat and its key in silence, until the successor's lookout chanced on the relative and began a merge.

**Cause.** Entering a successor spends the person's consent, so it rightly ends the crossing. But the successor was not told where the relative was.

**Fix.** The successor knocks at once, twice, at the door where the crossing was asking. The answer is judged like any other, so nobody moves without the vote of their own call.

**Numbers.** The moment is rare: 1 of seeds 1 to 60 has this gap. So seed 2 was played 60 times, with the last step's jitter at 2.001 to 2.060 ms. That keeps the moment, and deals some new luck within it. Neighbouring values share their luck, so these are not 60 independent runs.

| Design | Runs that break `time` | Seed 2 itself |
| --- | --- | --- |
| None | 60 | Breaks |
| One knock at that door | 8 | Breaks: the answer is lost |
| One knock each at three members ([patch](closing-ended-a-crossing.patch)) | 44 | Holds, by luck |
| Two knocks at that door | 0 | Holds |

Three members seemed the safer way, and was a wrong guess. If another member answers first, the trial gets that member's ticket, and starts its download again.
To carry the crossing over to the successor was not tried: it would move a microphone on spent consent.

**Test.** That seed was seen to fail. It is no directed test: a change of timing could make it pass too.

**What is left.** A successor that does not give way to the relative, or is slow to vote, still leaves the seat silent, and the checker counts that gap from the view that gave the seat.
Of seeds 1 to 60, seed 15 breaks `time` before and after (640 ms, at 6.6 s), which is **not traced**.

**Cost.** Two knocks, only when a call closes during a crossing.
