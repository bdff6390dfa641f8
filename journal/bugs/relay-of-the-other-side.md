# Two who were dropped kept a relay of the majority

Area: transport. Status: fixed.

**Found by** the simulated run of `scenarios/hard/lossy_members.toml` on its own seed.

**How it showed.** About a second after the heal, a member with a good link missed 680 ms of another. On an earlier build, seed 5 had
a pair that missed 740 and 960 ms of each other.

**Cause.** The packets show the same in both.

1. The majority's vote to drop the minority ends only after the heal. Until then all are members, and reach each other.
2. In that time two of the minority take a member of the majority as their relay, though their direct path works.
3. The relay learns of the drop. It relays only between members, so it passes on nothing more, and does not say so.
4. The two are companions now, and keep their routes. The challenge of the direct path left 600 ms after the relay was taken on seed 1.
   It is a try, so it most likely waited for the budget.

One broken direction silences both, since a companion is served only while it answers, and must ask for the speaker's key.

**Fix.** A device that learns of a view without it takes its links off every relay that the view seats, except those on its own side.

**Test.** `two_who_are_dropped_leave_a_relay_of_the_majority`, which has a gap of 160 ms without the fix, and none with it.

`lossy_members`, before and after the fix on `07ce0df7`:

| Seed | Before | After | Played, before and after (at least 96% is asked) |
| --- | --- | --- | --- |
| 1 | A gap of 680 ms | Holds | 96.40%, 96.32% |
| 2 | Holds | Holds | 96.80%, 96.80% |
| 3 | Misses the bound | Misses the bound | 95.91%, 95.98% |
| 4 | Two slow changes of key | The same | 96.58%, 96.54% |
| 5 | Holds | Misses the bound | 96.19%, 95.98% |
| 6 | One who is left out is told after 3.5 s | The same | 97.13%, 97.13% |

Other changes had already given seed 5 new luck, so only seed 1 and the test show the fix. Why seed 5 plays less was not traced.

**Cost.** A seated relay that is not counted as on our side, but would have gone on relaying, must be found again. No change to the wire.

**Wrong guess.** That the audio or a key came through one of the five lossy members. Both relays had good links.

**What remains.** A pair still loses the time between the relay's learning of the drop and its own. The faults of seeds 4 and 6 begin
before the heal, and were not traced.
