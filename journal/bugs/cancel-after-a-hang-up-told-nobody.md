# A cancel after a hang-up told nobody

Area: messages. Status: fixed.

**Found by** a tester (a model), on the page.

**How it showed.** The page said that everybody is told. Nobody was, and later joiners got the alert.

**Cause.** A cancel needs a call to go out in, and only a hang-up said what had not left.

**Fix.** The command says that nobody has it, and the screens keep a card until it has gone out or is put away. Joining again unasked to deliver it would take a seat that the person has given up.

**Test.** `a_cancel_after_a_hang_up_says_that_nobody_has_it_until_its_sender_is_back`.

**Cost.** None.
