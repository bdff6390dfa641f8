# Talkers were held for no reason

Area: transport. Status: fixed.

**Found by** the endurance review (stalls), and the fault search (longer routes).

**How it showed.** Six half-second stalls muted a call of five for 28 s, with no radio. A longer, lossy route held
talkers for a second or more.

**Cause.** 280 ms of speech that had not come counted as a full radio. That included the time in which the device
itself stood still, ordinary loss on a route that had just grown longer, and talkers who were behind a split. A second
such bout made each further talker wait 15 s.

**Fix.** Trouble counts only while the device runs. With up to 12 talkers, a first limit needs 1.5 s of it, in which
40% is lost of the streams that still come. Less loss is borne until it has cost each talker 2 s of speech.

**Tests.** `stalls_mute_a_call`, `false_hold`, `false_hold_1` and `false_hold_2` in `found`, and
`a_few_are_held_only_for_trouble_that_stands_and_never_for_our_own_stalls`.

**Cost.** Up to 12 who really overfill a slow radio are heard badly for 1.5 s before any is held, and for up to 10 s if they
overfill it by only a fifth.

**What is left.** A route that grows longer and then loses 30% for 7 s still passes for a full radio. So does a shorter
spell if more than 12 talk.
