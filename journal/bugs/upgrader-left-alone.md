# One who upgrades with a team can be left alone

**Open.** No fix was tried.

**How it showed.** `a_team_of_format_4_finds_itself_again_with_its_bars_and_its_waits` failed once in a whole run of the tests, after 45 s. With thirty copies at once on sixteen cores,
and a wait of 8 s, 10 of 577 runs failed.

**What happens.** Each of four starts founds a successor, and three know only Ann's address. In both runs that were read, Kim merged into Ann's branch, and that merged into Lou's, before Cat had found it.
Cat then stayed live and alone, with no refusal. Her saved view is older than the others'.

**The likely cause,** not confirmed: after her merge, Ann no longer answers for the ancestor that she shares with Cat.

The test is not marked, since it seldom fails.
