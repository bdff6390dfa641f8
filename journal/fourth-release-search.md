# The fault search after the redesigns

Area: testing. Status: measured.

`muster lab search --from 20000000000 --seeds 26000 --max-peers 12`, at `e6f2e469`, played 19,158 seeds. These draw sites, deep queues, token buckets, copied homes,
alerts and texts, so the rates cannot be set beside [the last release's](third-release-search.md). [On the same seeds](comparing-builds.md#a-refusal-passed-for-a-crash), the two fail as often.
Larger calls were not searched, and neither were the few mends since.

| | Seeds |
| --- | --- |
| Failed | 453, or 2.4% |
| `time` | 414 |
| `progress` | 52 |
| `secrecy` | 1 |
| `minority` | 1 |
| Stopped with a wait open | 1 |
| `one_view`, `disk`, `integrity`, hangs and crashes | 0 |

Only the two alarms of safety were traced.

## Seed 20000005584: a true one, mended

Peer 9 regrouped from view 10. It had not seen view 11, which seated peer 10, or view 12, which dropped them both. When it caught up on the call that it had left,
peer 10 became its companion there, and got its microphone. A left call must gain no listener, but that was judged by the newest view's seats alone, and peer 10 had none.
Now somebody who has been dropped since counts too. Peer 10 was also in peer 9's own call, so in this seed it heard nothing new.

The directed test `a_left_call_gains_no_companion` fails without the mend. `left_call_gains_a_companion` plays the seed itself. With other luck its scenario breaks `time` or `progress` six times in eight, behind its thin backhaul.

## Seed 20000010597: a false one

Peer 4 asked to join the call. It and peer 2 had old disks and were cut off, so they closed a past view. Peer 2 was then lost, and peer 4 went back to the live call with no vote of the successor.
That move is by design: whoever finds that its closing was outlived, beside a successor with no quorum, makes the return that it had asked for. The checker did not count the join as consent to it.
This is a reading of the timeline and the code, with which a second model agreed. The checker was mended later, in `def48dbe`, and the seed now holds.
