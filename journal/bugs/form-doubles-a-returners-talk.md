# The form listed a returner's first talk twice

Area: log. Status: fixed.

**Found by** a tester (a model), in random runs of four real processes: 3 pairs in 229 rows. Its directed script did not show it.

**How it showed.** A device came back from a stall and spoke at once. `ics309` had one row from its log and one from the others', with a remark that they might be copies.

**Cause.** Copies of talk are matched by the speaker's incarnation and the frames' numbers. The log looked the incarnation up at the first frame only,
when the speaker's own newest view did not seat it yet. Its row had none.

**Fix.** The log looks again at each frame until it has one. That left talk which ends before the view comes, so a device now takes its own incarnation from its links.

**Test.** `talk_that_begins_before_its_speaker_s_seat_is_chosen_bears_its_voice` and `a_returner_knows_its_voice_before_it_has_a_seat`.

**Cost.** None.
