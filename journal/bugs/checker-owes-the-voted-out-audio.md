# The checker demanded audio for somebody who had been voted out

Area: testing. Status: fixed.

**Found by** the fault search, at seed 130019129.

**How it showed.** It reported a gap of 21 s, and a break of `progress`.

**Cause.** A majority had voted the listener out, and the call had no quorum left to expel it. The speaker rightly
sent it nothing, as [the protocol](../../docs/design/membership.md#who-is-shut-out) demands. The checker knew only of bars in committed views.

**Fix.** `check/voted_out.rs`. One speaker owes one listener no audio while both of these hold:

- The speaker knows: it shows a majority's yes, or has saved a vote for a view that bars the listener. That ends when the question lapses,
  another view is committed in place of that one, or the speaker loses its disk.
- It is true: a step asked for the expulsion, and the records of a majority of that view, not counting the listener, hold their yes.

There a product that sent the audio would break its own promise. Every other pair is judged as before, the reverse one too.

**Tests.** `lab_voted_out_is_owed_audio`, no longer marked. Two in `check/tests/removed.rs` show that the checker still fails a gap with no real majority,
of a speaker who does not know, towards anybody else, before the vote, and after it has lapsed or lost.

**Failed try.** To excuse only a majority's saved votes. On one seed of nine the proposer died before its proposal left.

**Cost.** One more kind of note in the lab's records. The rule does not cover somebody who is still waiting to be heard, as at seed 172000856.
