# A newcomer on a slow disk was not told of an urgent press

Area: messages. Status: fixed.

**Found by** `an_urgent_press_with_no_sound_reaches_somebody_who_comes_later`, which failed once on a loaded machine.

**How it showed.** The newcomer played the speaker's frames, and printed no `urgent`.

**Cause.** By reading: frames are played as soon as the key is there, and the first view is shown once it is saved. A press is
announced once, and was dropped if no view could name its speaker.

**Fix.** It waits for the view. A wrong guess was that a merge's trial drops a press too: two scenarios could not show that, and
the change for it was taken out.

**Test.** `an_urgent_press_that_is_heard_before_the_first_view_is_reported_with_it`.

**Cost.** None.
