# A founder sent its second roll to each signer

Area: membership. Status: fixed.

**Found by** `channel_collapse_wifi_50`, which broke `progress` on two seeds of eight.

**How it showed.** Fifty on one Wi-Fi restart within 2 s. Some sign, and then restart, so a second roll is needed. That went by unicast, 23 shards to each, and
filled the radio. People regrouped before it was signed, and were back after 13 s.

**Cause.** The founder had overheard the last members' multicast, and went by their camp's label. Its own multicast bears only a proven label, and the signers took that from the first roll.
So none of them seemed to be in its camp.

**Fix.** Either label shows that a signer listens.

**Test.** `channel_collapse_wifi_50`, which is no longer marked. With this fix alone, the slowest to be back took 2.4 s on average over eight seeds, against 6.1.

**Cost.** None was seen.
