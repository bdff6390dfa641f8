# A leaver on an old disk read a later text

Area: messages. Status: partly fixed.

**Found by** a tester (a model). It was a known issue of 0.8.0.

**How it showed.** A member hung up, which the majority recorded. A sender in a dead spot wrote later. The leaver came back on a disk from before, followed the sender's regroup, and read it.

**Cause.** The disk vouched for a stay that had ended, and nobody in the regroup knew better.

**The first fix was [taken back](../disk-proves-no-stay.patch).** It gave a new stay to whoever moved on its disk's word. But an intact disk looks the same, so a restarted device that tried a relative had a new stay there and the old one at home. Members who had never hung up then lost texts: see [the rates](../pinned-seeds.md).

**Fix.** The device keeps its one stay, and remembers that it could not prove it.

- A stay from the disk is proved once its own branch seats it again, or half of that branch are heard first-hand with no later view. A recovery of it can do either in its place.
- If it moves before that, it is *unproved*. That is saved, and goes along with every later move, until a hang-up or a proof from the branch that it has left.
- An unproved reader declines a text, and its sender is told, unless it was present at the writing, or the text was written under a view that has seated it since the restart. It keeps the first such view of its last four branches. No clock is asked.

| Option | Why not |
| --- | --- |
| Decline whatever is older than the restart | A text's age is its giver's word, and a delay on the way makes it seem younger |
| Decline for as long as the stay lasts | One blackout and a regroup would cost every text from a dead spot for the rest of the shift |
| Only a new seat proves a stay | Built first. Four of five in touch could then prove nothing, and `a_restart_and_a_regroup_cost_no_text` failed |
| A recovery proves only its signers' stays | Built next. Of 301 fresh seeds with texts, six lost one that the parent delivered, and three of those were dropped members who followed a recovery |
| Take that proof on arrival in the recovery | Built too, and its test failed: most likely the text comes with the key, before the arrival. It is now taken as the trail is checked |

**Tests.** `a_text_from_a_dead_spot_misses_a_leaver_whose_disk_is_from_before_the_hang_up`, `so_it_does_if_the_leaver_restarts_in_its_regroup_before_the_text_comes`, and as a guard `whoever_has_moved_on_its_disk_s_word_gets_the_texts_of_later_dead_spots`. The model of stays has lost its excuse for this case, and breaks without the rule.

**Cost.** A member with an intact disk, who restarts among a minority and regroups, cannot be told from that leaver. Texts that were written while it was off now wait for *Send again*. An unproved stay adds up to 90 bytes to each save of the notes.

**The checker** demanded a text for every reader with an intact disk. It now lets the author name one whose first seat after a restart was in another branch, and no longer excuses a reader who shows such a text. At first it blamed the sending too, and one of 417 fresh seeds with texts raised that alarm, with the text declined. None raised another of `secrecy` or `integrity`.

**What no design can do.** A hang-up that the disk's own branch never recorded leaves no trace there. And the text does reach the leaver's device, which throws it away: an altered program could keep it, as it could claim an intact disk.

Testers then found [a hole in it](recovery-proves-a-leavers-old-disk.md), now mended, and that [it costs more](restarted-reader-declines-a-text.md) than is said above.

## Still open: a reader who passed for present

[The search](../search-after-the-faster-heal.md) found it on seeds 95000281104713 and 95000281104992, and a tracer (a model) showed it once with real processes. A sender who is cut off takes members for present for over a second, and only readers who were not present must prove their stay.
So one who hangs up in that time, returns on an old disk and regroups reads the text. With a text 2.5 s after the cut it does not. `b0ae8d40` leaked at every delay.

The fix to try is to decline whenever the stay is unproved, which costs restarted readers more texts. `a_leaver_who_still_passed_for_present_reads_no_later_text_from_an_old_disk` is expected to fail.
