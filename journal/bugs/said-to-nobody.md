# `say` played on to nobody, and reported `said`

Area: voice. Status: fixed.

**Found by** two testers (models), with real processes.

**How it showed.** The only listener was out of reach for 12 s of a message of 14 s, beside a member with no loudspeaker. `say` did not pause. Where it did pause, each outage still cost 1.2 s of the message.

**Cause.** It went on for any member who was not following, which was meant for those who lose frames. And it never went back over the time that it takes to miss a listener.

**Fix.** It goes on only for somebody who listens. When listeners return it goes back 1.5 s, unless a newcomer has been seated, and never twice to one place.
The first fix judged who is new by the list at the message's start. A tester showed that somebody who left and came back then got 1.5 s from while he was out, against the second promise.
It now goes by the list of the last frame: `a_message_does_not_go_back_for_somebody_who_had_left_before_that_part`.

**Test.** `a_message_pauses_beside_a_member_who_cannot_hear_and_goes_back_over_what_was_lost`.

**Cost.** A listener may hear a word twice after an outage.

## At its end

A message whose listeners had all gone in its last second, or before a short one began, still ended with `said`.
The command now waits 2 s after the last frame. It exits with 12 if each who listened at the end has since been missed, or has said that it lost words.
The test is `a_message_fails_if_its_only_listener_turns_out_to_have_gone_before_its_end`.

Each `say` takes 2 s longer, though the next in the queue does not wait. What a gateway drops later is told only by `not_heard`.
