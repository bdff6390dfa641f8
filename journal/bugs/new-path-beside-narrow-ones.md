# A talker whose own end was narrow lost 600 ms on untested paths

Area: transport. Status: fixed.

**Found by** `narrow_camps`, whose seed 5 failed after other changes of timing.

**How it showed.** A talker already sliced its multicast, but sent bundles of 718 bytes to one envoy after another in the next
camp, and all were dropped.

**Cause.** Untested paths counted as narrow for only 3 s after another had been found so. Tests have to be earned, and each bundle
went to another envoy, so few were tested.

**Fix.** They count as narrow until any path is found wide.

**Test.** `narrow_camps`. On 16 seeds the longest gap is now 40 ms. It was 600, and 360 at `74c799a`.

**Cost.** A few more slices beside a narrow listener, until the next path has been tested.
