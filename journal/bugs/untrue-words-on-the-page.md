# Words on the page that are not so

Area: screens. Status: open.

**Found by** testers (models), in Chromium with real peers, on 0.8.0. None was played again on 0.9.0, most are not traced, and none has a test.

| Steps | What it says |
| --- | --- |
| Kill two of four. One of the rest talks, and regroups | The other reads that nobody can hear them, while they are heard (7 of 7) |
| Close or freeze a handset's page for 40 s | Its tile is green, it counts as on the air, and a ring says Ringing |
| Double-click Move | *Nothing was signed*, though it was |
| Kill the post on a channel of four. The rest hang up. Start all four | *1 of 1 present*, flickering. Nobody gets in until a Regroup |
| Close a channel of the plan | Its row stays Silent, in amber |
| Give an order, close the period, and cancel the order | It stands on a signed-out walk-in's page, with no button |
| Pause a speaker for 5 s, or move them off and back in a press | Listeners read *You were out of touch*. A paused listener's Replay gains 0.0 s |
| Kill one of three, and talk | *1 of 2, not by 1 lost*, which counts them twice |
| Move ten people | All stay *not known to have it yet*. Another deputy's change shows only once the form is opened again |
| Take a card on a second tablet while the first runs | After 15 s the first drops its warning for *Standing by. You can be rung* |
| Send an order to five channels' names with no commas | The connection drops, and the order *may not have been sent*. A name of 23 Cyrillic letters gets only *This device cannot do that* |

Smaller: a revoked device counts as *Not on the air: 1 with a card*. With Talk on all, tiles do not show who speaks, and no tile marks an urgent press or an alert. One card of the lost mixes channels, and after a restart its callsigns become ids.
`SHELTER 1` is made beside `SHELTER-1` with no question. What is typed during *Signing…* is wiped. A recorded voice outlasts Back unmentioned. A ring closes the pairing codes for good.
