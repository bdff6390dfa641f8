# One who upgraded with a team could be left alone

Area: storage. Status: fixed.

**How it showed.** `a_team_of_format_4_finds_itself_again_with_its_bars_and_its_waits` failed once in a whole run of the tests, after 45 s. With thirty copies at once on sixteen cores,
and a wait of 8 s, 10 of 577 runs failed. Each of four starts founds a successor, and three know only Ann's address. Cat stayed live and alone, with no refusal.

**The first guess was wrong:** that after a merge Ann no longer answers for the ancestor that she shares with Cat. A simulation of the same four homes showed that she answered every knock.

**Cause.** Cat's branch has fewer regroups behind it, so it goes first, and Cat can only wait for Ann to knock back. Ann kept one caller in mind, and knocked there only when its turn came among all the missing.
The next knock or stray datagram from anybody took its place. Nothing in that is particular to an upgrade.

**Fix.** Calls by ticket now use the lookout that channels have, which returns each knock at once. It keeps whoever has answered in a list of its own, and that list goes along at a move.
On the way: where a round trip took over 250 ms, two lookouts could by reading return each other's knocks without end. A knock that comes with an answer is no longer returned.

| Simulated starts | Not one call in time |
| --- | --- |
| Before, silent, within 5 s | About a sixth of 600 |
| With knocks returned, but nothing kept at a move | Still dozens of 600 |
| Now, talking, within 3 s | 2 of 300. The one that was read had tried a branch as it merged away, and took 3.0 s |

**Tests.** `a_team_that_upgrades_comes_together_in_whatever_order_it_starts` in `traps`. The test with real processes passed 400 runs of 400, twelve at once on overloaded cores.
