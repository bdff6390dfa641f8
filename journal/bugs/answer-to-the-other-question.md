# Yes to "Expel Max?" let Max in

Area: screens. Status: fixed.

**Found by** the last tester of the screens, in plain use.

**How it showed.** In a call that asks, somebody who had hung up knocked again while his expulsion was being voted on. The page showed one
of the two questions, and its buttons answered the other. So a yes to admitting him could also bar him for good. `muster vote yes Max`
picked by chance.

**Cause.** An answer named only its subject.

**Fix.** The screens' answers name the motion too. `muster vote` refuses while both are open, unless `--to admit` or `--to expel` says which.

**Tests.** `an_answer_is_never_taken_for_the_other_question_about_one_device`, and `an answer counts for its own question` in the browser.

**What that missed,** as the next tester found. Two tries of one newcomer still shared a card, and the one that had been answered hid the other's buttons for 9 s.
The page now draws the one that waits (`a newcomer's second try can be answered`).

**Cost.** One more option. A peer of the second release that is still running ignores it.
