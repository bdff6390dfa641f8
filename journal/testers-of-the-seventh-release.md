# What testers left open in 0.7.0

Area: testing. Status: measured.

All testers were models, with real processes. After [the first four](fixes-that-were-taken-back.md), three took the restored fixes, and others took each batch of new ones.

| Part | Finds | Of those, new since the build before | Also checked |
| --- | --- | --- | --- |
| The core | 10 | 5 | 361 random runs under faults, with about 1.08 million checks |
| Screens, commands and gateways | 13 | 4 | |
| The operator's tools | 16 scripts | 1 | Live upgrades under kills and full disks, and 29 saved homes |
| The first batch | 6 | 4 | About 200 random runs of notes |
| The second batch | 7 | 6 | 117 random runs, and 144 merges |
| The last batch | 2 | 2 | Both are open. The alerts that seemed to lack a row were no loss |

**Every tester found new bugs, and two in five were new or worse through recent fixes.** Merges of regrouped calls are where fixes breed most. Expect more there.
Most finds are mended, each with a file in [bugs](bugs). The rest are in the README's known issues, or below.

## Shown, and with no marked test

- Several who regroup at once still froze a founder in 1 try of 32, on the second batch.
- `restore` calls a backup damaged if its key's line is pasted in once more.
- An open vote is lost if only four of seven regroup after a blackout, on 0.6.0 too.
- A listening phone is not told of an outage of under 1.1 s.
- `lone_talker_on_thin_uplink` [has a thin margin](bugs/token-bucket.md), and failed once in 19 runs, on a loaded machine.

## Leads, seen once or twice and not traced

- Two alerts of one sender stand after a restored disk, a new alert and a restart.
- A reader that is killed as a text arrives has it in `status`, and never gives its event. An alert and its cancel are announced again after such a kill.
- A text's count falls from 5 of 5 to 4 of 4 after its author crashes. A text reaches a struck leaver 25 s late.
- Somebody is told that a ticket is cancelled, though none is.
- Two yeses of five expel 1.2 s into an outage of the two who had not answered.
- After the upgrade, a second holder of a bar gave a covered guest a text.
- `say` exits with 12 though a gateway has aired all of it.
- A returner's log lacks one view's step, and so marks a gap, though no join or leave is missing.
- A merge with `--ask` had not finished, and showed no poll, 10 s after its heal, on a loaded machine.
- `org backup` can convert a home to version 8 before its first start.
- The random runs of the core raised alarms on 17 promises, of time and progress above all. Those that were read looked like known issues or starved cores. Not all were read. One, of secrecy, looked like a paused peer's backlog.

## From reading

- A third expulsion can mislead a member who only upheld a bar. A cancel that is repeated from an earlier call of a channel is dated too late.
- A scout counts as a follower of a regroup. If only part of one call reaches the other for over 5 s, earlier yeses count in that shorter list.
- A lost alert outlives a cancel if its holder has restarted and its branch has lost a merge. Lines of roll calls share their 1,000 places with cancels.
- A microphone that starts slowly goes untold. After a restart an alert's marker returns to where it was raised.

## Not tried

A turnover of the log with real processes, a real rig after the last fixes of gateways, and Windows.
