# A cancelled alert's words stayed in the place of a standing one's

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** "Man in the water" stood on one channel. Its sender raised "Flat tyre" on an empty one, so that went to the first too, and was then cancelled. The first showed "Flat tyre" for good.

**Cause.** The copy stood for both alerts, and so rightly stayed. But it bore only the later words.

**Fix.** The sender raises the separate alert there again, with its own words.

**Test.** `a_cancel_spares_a_separate_alert_whose_place_a_copy_has_taken` now checks the words.

**Cost.** One more siren on that channel.
