# The log named people who were never asked

Area: log. Status: fixed.

**Found by** the check from outside.

**How it showed.** "Max was expelled, on the word of Ana, Ben", when their devices had said yes by themselves, for a
revocation or for a bar from an earlier call.

**Cause.** A device signs the same yes whether or not its person was asked, and the log took each for a person's.

**Fix.** The yeses go to `upheld_by` if the subject is revoked, is not on the call's list (no person can ask about such a
device), or was expelled from a call of that name earlier in the same log. Nothing that is saved changes.

**A log that lacked the first expulsion** still could not tell, if the subject had a seat. A second kind of signed answer would be refused by older
devices, but they take any id for a question. So a device now says yes unasked only to a question whose id is below 2^32, and asks one even if a
person's is open. A person's answer to theirs is given to that one too, so nobody is asked twice.

**Tests.** `the_log_tells_a_card_holder_from_a_guest…`, `whoever_remembers_a_bar…`, and the two that end in `…gives_no_yes_to_a_persons_question`.

**Cost.** The CSV has one more column, at the end. A script that reads `approved_by` of a revocation must read `upheld_by`.
