# The upgrade from 0.7.0 stranded a text

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A text from a dead spot never arrived once the team had upgraded together, though nobody had hung up.

**Cause.** It names no stays, so each reader was doubted with a stay that nothing could match.

**Fix.** The upgrade gives each device a stay that follows from its last seat, and the text the stays that follow from its author's list. They match if the reader has had one seat throughout.

Giving both the stay that all upgraded members share would have been shorter. But somebody who had hung up and joined again before the upgrade has that one too.

**Test.** `an_old_text_is_for_the_seats_that_had_lasted_since_it_was_written`.

**Cost.** A reader who had restarted between the text and the upgrade is only offered it.
