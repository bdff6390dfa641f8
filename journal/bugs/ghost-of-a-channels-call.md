# A channel never opened again, if somebody came on as its last members hung up

Area: organisation. Status: fixed.

**Found by** the tester of the core, with real processes. The release did not have it.

**How it showed.** No call and no record was left, yet everybody who came was told of a cut-off call.

**Cause.** The newcomer had been shown a list, and got no seat. She then told a former member that this call missed him, which led him into it. Each took the other for a member of a frozen call, and
[nobody opens a call beside one](minority-admits.md).

**Fix.** Only a device that has a record of the call, or is on its list, says that it misses anybody.

**Test.** `a_channel_opens_again_after_somebody_came_just_as_its_last_members_hung_up` in `channels`. Without the fix 11 of its 64 seeds fail. Its first form passed regardless: the member came back
after 5 s, when the newcomer had forgotten who was at that address.

**Cost.** None.
