# The log named people who were never asked

**Found by** the check from outside.

**How it showed.** "Max was expelled, on the word of Ana, Ben", when their devices had said yes by themselves, for a
revocation or for a bar from an earlier call.

**Cause.** A device signs the same yes whether or not its person was asked, and the log took each for a person's.

**Fix.** The yeses go to `upheld_by` if the subject is revoked, is not on the call's list (no person can ask about such a
device), or was expelled from a call of that name earlier in the same log. Nothing that is saved changes.

**Still open.** If the subject has a seat, and the log lacks its first expulsion, the chain cannot tell the two kinds of yes apart. That
takes a second kind of signed answer, which older devices would refuse.

**Tests.** `the_log_tells_a_card_holder_from_a_guest…`, and `whoever_remembers_a_bar…`, whose end is expected to fail.

**Cost.** The CSV has one more column, at the end. A script that reads `approved_by` of a revocation must read `upheld_by`.
