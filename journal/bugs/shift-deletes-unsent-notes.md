# End shift, Remove, a new card and a hang-up cut off notes that had not left

Area: messages. Status: fixed.

**Found by.** Testers (models).

**How it showed.** End shift deleted a standing alert of a channel with no call, and a cancel and a handover that nobody had. Removing a handset and `init` did the same. A hang-up left 14 of 17 texts unsent, and said nothing. End shift left its roll call standing.

**Cause.** Only End shift looked, only for alerts, and only in the calls on the screen.

**Fix.** The board says what nobody else has. Each of these names it and asks again, and `init` needs `--discard-notes`. A hang-up waits up to 1.5 s for a reader who is in touch, and then reports `unsent`. End shift ends the roll call.

**Test.** web/tests/drafts.test.js and handset.test.js; `a_hang_up_lets_texts_leave_and_names_those_that_cannot` and `a_new_card_deletes_no_alert_or_unsent_text_unless_the_person_says_so`.

**Cost.** Such a hang-up has less of its 3 s to be recorded in. `init` cannot look if the home's identity or card is damaged.
