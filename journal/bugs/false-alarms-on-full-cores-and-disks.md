# The check from outside raised false alarms on a full disk and on full cores

Area: testing. Status: fixed.

**Found by** [the check with real processes](../promise-check.md) at `e731f00f` (the disk), and by a tester who ran
`checks/outside large` at `9401114c` on six busy cores, with seeds 12032 and 12033 (647 and 64 alarms of secrecy, and 8 of the log).
The records show no breach, and the program is unchanged. The gaps of those runs are real, and stay a known issue.

## A restart on a full disk

**How it showed.** `never_live_in_the_past` failed twice in every run of `full_disk`. A member whose last report was view 67 restarted,
was seated in view 71 within 20 ms, and talked. It reported 71 three seconds later, when it had room.

**Why it is no breach.** The promise is that a view counts as saved only once it is on disk, and that a restarted peer never falls back.
This one [claims nothing unsaved](full-disk-cannot-move.md), and is on the air only in a view that was voted after its restart.

**Cause.** The judge took only the peer's own `view` line as proof of a newer view.

**Fix.** While the disk is full and this life has reported no view, the proof must come from the others. A log must name a view that gave the peer a seat,
is newer than any that it had, and first appeared after the restart. Each speaker whom it plays must have reported that view, or a later one
that seats it. It may play no more frames than fit since that view. With room on the disk, the rule is as it was.

**Tests.** Four forgeries: `full_and_in_its_old_view`, `full_and_in_its_old_seat`, `full_and_hearing_an_old_view` and `full_and_live_before_its_seat`.
A judge that just excuses a full disk misses all four.

## The 711 alarms of secrecy

| Alarms | What the record shows | Cause |
| --- | --- | --- |
| 573 | A pair that was seated throughout played an ordinary second, of about 50 frames, in a report that came 0.25 to 0.6 s after the last | The check read the last one late |
| 70 | Four listeners whom view 64 seated played more than fits since its first `view` line, at 23.11 s | The check read that line late. The leader's log dates the view at 22.73 s, and with that time no alarm is left |
| 68 | Six listeners, up to 3 s behind with their views, played up to 97 frames in one report. None played more than was spoken under its seat | The judge allowed a backlog of one second at most, and none if the seat ended |

### The check stopped itself

**Cause.** The first two kinds fell at stalls of the check of 627 and 715 ms. In a rerun that timed Python's garbage collector, the only stalls
were its sweeps of the record, of 149 and 561 ms, and all 41 alarms of secrecy came within a second of the longer. A sweep stops every thread that reads and dates events.

**Fix.** A story plays with the collector off. No judge excuses a stall, so those 70 alarms stay on the stored record, and a machine that
stops the check can still raise some.

**Test.** Both channel stories with both seeds, on six cores at a load of about 100: the longest stall was 131 ms, and secrecy held in all of over 200,000 checks.

**Wrong guess.** That these stalls were a lack of CPU. That only made the sweep longer.

### A backlog of over a second

**Fix.** The judge counts back through a listener's reports for as long as each ended with the listener behind on a view.
It allows what was spoken under a seat in that time, less what was played, and nothing from before a restart, pause or split.

**Tests.** `late_with_frames_from_before_the_seat` and `late_with_frames_from_after_the_seat`. A judge that ignores the seat misses the first, and one that
forgets what was played misses the second.

**Failed try.** Counting back only to the oldest view that came in the last report left five alarms: the listener had been behind before that too.

**What counts cannot show.** They date a frame to about 0.25 s, and say nothing of its key. One speaker's count at two listeners of view 64 was two or three frames more than
fits since the leader's log of it. A stalled speaker of test frames makes up as many as five when it runs again, and sends them under the view that it has then.
That fits, but is inferred. Real sound carries the time of its capture, and `real_sound` checks that.

## Talk in the log

**How it showed.** `talk_adds_up` objected to 7.3 s of logged talk where 3.7 s of frames were played.

**Cause.** A stretch of talk ends only at a silence of a second. These listeners lost most frames for four seconds, with gaps of up to 937 ms.

**Fix.** In a report with a gap of between 250 ms and a second, each frame may stand for that gap, up to the whole second.

**Test.** `speech_through_silence`, whose gaps are too long for one stretch, and `long_speech` as before.

**Cost.** A story's garbage in cycles is kept until the story ends.
