# `say` exited with 0 though words had reached nobody

Area: voice. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The only listener died, and a newcomer heard the rest, but not the 1.5 s between. Or a gateway on a busy frequency died in the message's first second, and only the end of what had waited there was repeated.

**Cause.** A newcomer is owed nothing from before its seat, so it counted as having heard all. And a gateway told of waiting talk only after a second, since keying takes half of one.

**Fix.** A message fails if its last listeners went without hanging up, and a newcomer keeps it from going back. A gateway that is not keying tells at once.

**Test.** `a_message_fails_if_words_went_to_nobody_before_a_newcomer_heard_the_rest` and `a_message_fails_if_a_gateway_dies_in_the_first_second_for_which_it_waits`. Both failed before.

**The second test then failed 8 of 30 runs under load.** The gateway was back, in a successor, between two looks at the listeners, so none found it missing. The loss is now noted as the message pauses.
The trace also showed that word of the wait was forgotten after 2 s, and a dead gateway missed after 1.8 s. It is now kept for 3 s, so a `say` that depends on a gateway ends a second later.

**A second tester found it half mended.** The only listener lost 0.9 s and stayed, and a newcomer heard the rest: 0. A newcomer is now excused only from a part that somebody else has got.
`a_short_loss_is_found_though_a_newcomer_hears_the_rest` failed before.
