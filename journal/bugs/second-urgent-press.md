# A second urgent press was silent

Area: messages. Status: fixed.

**Found by** a walk through the page as a new user.

**How it showed.** A press soon after another, or after ordinary talk that followed one, gave listeners no siren and no row in the log.

**Causes.** The listener took any frame of the last 3 s as proof that the same press went on. And the speaker ended a press only at a
pause of 300 ms or an ordinary frame, so a quick second press was the same on the wire too.

**Fix.** A press is known by its first frame, which was already sent. The speaker keeps that through pauses and into a relative, and drops
it when the person presses anew. The listener compares it, and its timer is gone.

**Tests.** `each_urgent_press_is_told_and_logged_however_soon_it_follows`, and the end of `an_urgent_press_that_is_forgotten_ends_by_itself`.

**Cost.** A speaker of an earlier release numbers its press anew after a pause or a move, and then gives a second siren.
