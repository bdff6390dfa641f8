# What testers left open in 0.5.0

Area: testing. Status: measured.

Ten testers (models) ran real processes. The scripts and leads of the first six were lost, so only what had reached [bugs/](bugs) is left of them.
Three more tried `fd6b2eea` and reported 34 finds. The last tried the fixes of those, at `02ea9608`, and found eight more, of which three were regressions.
Nobody has tried what came after that. Causes here are from reading.

## Shown, and not mended

No fix was tried for these at the time. 0.6.0 mends both, but for [one case](testers-of-the-sixth-release.md).

| How it shows | Cause |
| --- | --- |
| After a revocation in a call of mostly guests, a card holder who joins later cancels the new ticket too. So is one that is made straight after `notice`. New with `6b13781e`, which stays since it shuts a revoked device's tickets | Each device cancels whatever is open when it first learns of the revocation |
| After a lost vote, the asker and a voter restart, and the asker asks again. The voter sees the old question too, and a yes by that number exits with 0 and does not count | Only somebody who sends `Open` is told `Lost` |

## Leads

- A notice that is given to a device which is itself revoked exits with 0, and does not spread.
- `regroup` says "the call still has its majority" to somebody who was seated just then.
- An acknowledgement was not shown, once. Promise 5 alarmed in 10 of 82 recorded rounds, on cores that stalled for up to 1.6 s. Not all were read.
- `expel` forgets absent members' callsigns at a restart. A revoked leader draws the next ticket's secret.
- Untraced in the search, on builds between those two: `progress` on seeds 9100000000125 and 9100000000313, `time` on 9100000001537 and 9100000002238, and seed 7730000003710.

## Not tried

Calls of over 20, power cuts, NATs, backup and restore, RTP, serial keys, gpsd and pedals.

## The search, and CI under load

The search on `52010206` played seeds of up to 12 peers from 1000000500000, and was stopped near 1000000501650 to free the machine. Sixteen broke `time`, and 1000000500236 broke `progress`. None raised an alarm of safety. No larger call was searched.

Two runs of CI on that commit shared their cores by mistake, with each other and with calls of sixty. Three stories of `checks/faults` failed, each in one of the two:
`multicast_stops` with 635 ms, `narrow_multicast` with 3,770 ms, and `listener_without_multicast`, which could not set its scene. In `narrow_multicast` the waits of all pairs grew together, as they would behind a starved radio.
