# A call opened unasked beside a guest whom another seeker had found

Area: organisation. Status: fixed.

**Found by** the fault search, on seed 100000001000132, and on 0.6.0 too.

**How it showed.** A guest had restarted, and was cut off. Three card holders then asked for the channel, and one opened a call unasked.

**Cause.** Only one of the three had an address for the guest. It would not have opened, but went on telling the others that it was ready to, until its own person was told. That came 27 ms too late.

**Fix.** A seeker says that it waits from the moment that it has met somebody of a frozen call, as it did for a call that it had hung up (`channel/gate.rs`).

**Test.** `nor_if_only_one_of_those_who_wait_has_found_them`, which was seen to fail on each seed. The search's seed holds.

**Cost.** Whoever waits beside such a seeker needs a tap to open the channel.

**What remains.** One who has waited for long opens as soon as a colleague answers, which can be before that one has found the guest. Nobody who opens has then had an address for the guest.
