# An alert misses a channel's old call

**Open.** Found by a tester (a model), and shown again with real processes.

**How it shows.** One of three sleeps. The other two hang up, start again and open the channel afresh. One raises an alert, and reads "1 of 1". The sleeper wakes in the old call, cut off, and is offered the new one. Until that tap, alerts pass neither way.

**Cause.** Notes go only between seats of one view, and nothing moves a person out of a frozen call unasked. The new call does not know of the sleeper.

**Not tried.** Listing the old call's members as missing would name all of yesterday's shift each morning. The true sign is the sleeper's own search, which finds the new call. Its members would have to learn from that who is in reach, which is membership's to tell.

**Test.** `an_alert_reaches_or_names_a_sleeper_whose_channel_has_been_opened_afresh`, which is marked.
