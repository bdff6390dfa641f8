# `say` exited with 0 though its only listener had lost words

Area: voice. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** An outage of 0.8 s went unseen if another message or a press followed, or if the listener restarted later in the message.

**Cause.** Listeners are asked a second after a stretch of talk, which can run for 10 s and over several messages. `say` had ended by then, or the listener had forgotten. And a listener named only its first hole.

**Fix.** A message ends its stretch. With up to eight listeners it also does so every second. Stretches overlap by a word, so that none is lost across two. A listener names its first and its last lost frame.

**Test.** `a_short_loss_is_found_though_another_message_follows` and `…_though_the_listener_restarts_later`. Both failed before.

**Cost.** Two small packets a second to each of those listeners, during a message. A listener that restarts within about 2 s of its loss has still forgotten it: `a_short_loss_is_found_though_the_listener_restarts_before_it_is_asked` is marked. Repeating 4 s after an outage, and not 1.5, would cover that. It was not tried.
