# Fixes that were taken back

Three testers (models) ran real processes of 0.6.0, and reported 40 finds. Most fixes of the screens, the log and the recordings stay. `f88c48c3` took back those of the protocol, so **their bugs are open**, and their tests went with them.
`adbc67da` has them all, with a file in `journal/bugs` for each, and the manual's pages for the fixes that stay.

## Why

At `d96af511`, 7 of 2,342 tests failed. One more, of `say`, had failed earlier.

- `left_call_gains_a_companion`, `only_an_early_leaver_stays_put`, `busload` and `eight_camps`, in the simulator. None is traced.
- `memory_stops_growing_once_the_history_is_full` and `a_handset_whose_process_is_stopped_can_be_removed`. Neither is traced.
- `a_serial_port_s_lines_key_the_radio_and_tell_its_squelch`, since `say` waited for the gateway.

They also brought regressions. A lost vote reopened after a regroup and a blackout, in one run of one. A guest who is probably innocent was shut out, on seeds 100000001000172 and 100000001000406.
On `81b1e552`, one simulated run sent an alert under a view that was not its sender's newest. That alarm of secrecy stands.

## Open finds

| How it shows | Fixed at `adbc67da` |
| --- | --- |
| A cancelled ticket gets through a merge, if the regrouped call has closed since. A good one is refused likewise | Yes |
| A refusal that waited for a card lifts a newer bar: seed 1000002004742 | Yes |
| `say` forgets a known loss at a later press | Tried |
| A closing and a merge undo a hang-up, or strike a member who had rejoined | No |
| A split, a regroup and a merge lose a yes. A merge seats the expelled's guest | Not confirmed |
| One regrouper admits for all. A lone regrouper is not told of its expulsion | Not confirmed |
| A text from a dead spot misses a newcomer, and reads "3 of 3". A late text is out of order after a closing | No |
| A cancel misses an earlier rung call | No |
| A speaker is told that all heard: after its own stall, a handset's outage, a gateway's stall or a second press, and beside a muted listener or a gateway that airs nothing | No |
| A handset is not told of the talk that it missed | No |

No tester has tried the fixes that stay. Neither the search on fresh seeds nor the whole check from outside has run on them.
