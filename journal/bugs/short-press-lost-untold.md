# A sentence in a second's outage was lost, and nobody was told

Area: screens. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Cy's link was out for 0.9 s, in which Ann said one sentence. Cy got none of it. Ann read *Last heard by 2 of 2*, and there was no `not_heard` or `missed_talk`. With 1.6 s both were told.

**Cause.** A listener that hears well says nothing, and so does one that has had no frame. A member is missed only after more than a second.

**Fix.** At 1 and 1.5 s after a press, and after each 10 s of a long one, the speaker sends a bitmap of the frames that it sent. A listener answers only if it lacks 15 in a row, or all.
Both ends are then told as after a longer outage, and the button's last count is corrected. A receipt from every listener was the other way, and would take a packet from each for every press.

**Tests.** `whoever_has_lost_words_in_a_short_outage_says_so_afterwards_and_nobody_else`, and *a listener who loses words in a short outage is named, and no longer counted*, which fails on 0.4.0.

**Cost.** Two new items on the wire. Each recap takes as many packets as one bundle of frames, and at most 16 more. `not_heard` comes 0.5 s later.
The program asks for recaps and the lab's people do not, so the fault search has not played them on a full radio.

**Still open.**

- An uplink that stays overloaded for 5 s asks nobody.

**Mended since.** Of those who get the talk through another member, only 16 were asked. The rest now follow in turns, within 4 s, at a packet each: `so_does_the_last_of_many_who_hear_through_others`.
While the outage lasted, *Heard by* counted the listener: [the radio check](../the-radio-check.md) mends that.
And [`say` waits for the answers](said-to-nobody.md#at-its-end).
