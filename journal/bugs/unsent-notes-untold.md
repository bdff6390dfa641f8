# A hang-up or End shift did not say what had not left

Area: messages. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** 1. An answer to a roll call was lost with a hang-up, unsaid. 2. `muster leave` said nothing if no reader was in touch. 3. No screen told of an unsent cancel. 4. End shift deleted a text whose readers had all dropped out.

**Cause.** 1. Answers were not counted. 2. The report came before the command was listening. 3. It was not among the news for screens. 4. Only seated readers were counted.

**Fix.** One count has all of these. The hang-up waits for it, and the command and the screens are told. Answers still go only straight to their note's sender.

**Test.** `a_hang_up_says_that_an_answer_has_not_left`, `a_text_whose_readers_have_all_dropped_out_is_unsent`, and "a hang-up says what has not left" in web/tests/kept.test.js.

**Cost.** End shift asks once more after a lost sender's alert has been acknowledged.

**A second fix.** Another tester found that a restart took an answer out of that count, since the mark was only in memory. It is saved now: `a_hang_up_after_a_restart_says_that_an_answer_has_not_left`.
