# The gap at a heal grew with the machine's load

Area: speed. Status: fixed.

**Found by** the review of the checks.

**How it showed.** With real processes on five cores, the minority of `split_33_27` missed 220 to 520 ms
of each other at the heal, against 120 to 220 simulated. On four busy cores it was 620 to 1,340.

**Cause.** The processor, which the simulator does not charge for. A profile on four cores shows about two
in use during the split. The heal doubles the audio, to nearly four. In the same instant 27 returners check
certificates and a key tree, so the cores are full for over a second. The gap is the time between one
returner's seat and another's key, and stretches with that.

Part of the work was wasted. The returners' last frames under the old key reached the majority, which
had erased it. Each of 33 listeners asked each of 27 speakers, and was handed that key and every later
one, at a key agreement for each at both ends. Every key that came then made its listener try all its waiting packets again.

**Fix.** Nobody asks for the key of what a member said before its present seat. A handed key reopens only its speaker's
packets. One simulated heal hands over 752 keys, down from 2,281.

**Test.** `a_majority_asks_for_no_key_that_it_erased_during_a_split`.

**Not shown.** What that saves in real time. The runs shared their machine, and one build varied from 640 to 1,340 ms.
Sixty who all talk need four cores by themselves, so the scenario needs more than four to have any slack.

**Failed try.** Waiting 260 ms for a view's key, in place of 50, before drawing one made no difference that could be seen.

## Returners came back in more views than they needed

A seated speaker sends nothing to those who have no seat yet, so each extra view at a heal is a gap. Three things caused one.

- The leader is meant to wait for a side that was dropped together. It grouped the dropped by `Absentee::since`, which
  is the view of their last *seat*. It now awaits whoever shared the returner's last view, for two round trips and 120 ms at most.
  That wait is the cost, for somebody who returns while another stays away.
- Every newcomer needed a majority to have been heard since its own request, even one that raised the majority by nothing.
- A returner that had promised a ballot on its own side asked for a bare certificate, which is given only to the seated. It lost 80 ms, on links of 10 ms.

`nobody_is_dropped_once_they_are_heard_again` and `a_minority_talks_on_but_admits_and_releases_nobody` failed without these.
With 60 members most now return in one view. The longest simulated gap stays at 180 to 240 ms, since a few stragglers take a later one.
