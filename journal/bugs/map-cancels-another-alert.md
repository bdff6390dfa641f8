# A cancel on one channel took another channel's alert off the map

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Ann had separate alerts on two channels, and cancelled one. Every 10 s the map was told that her emergency was over, and then that it stood.

**Cause.** An alert's `uid` named only its device.

**Fix.** It names the call too. A post cannot hold the cancel back instead, since it may not be on the other channel.

**Test.** `a_cancel_ends_only_the_alert_of_its_own_call`.

**Cost.** An alert on several channels has a marker for each. What ATAK makes of that has not been tried.
