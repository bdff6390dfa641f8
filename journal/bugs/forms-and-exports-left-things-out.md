# Forms and exports left things out, and an audit passed a forgery

Area: log. Status: fixed.

**Found by** testers (models), with real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `--verify` passed an export in which a text was changed, once its signature was deleted | The audit dropped unsigned lines | A file fails if it has words without their signature. A line that no export holds is damage |
| `log --call MED-1` and its export lacked that channel's orders | Orders are a call of their own | The form's rule for whom an order is for now serves both |
| A shift's form lost an order's count once somebody acknowledged in a later shift | The last count was picked before the period was | The other way round |
| `--from 18:00 --to` today's date gave an empty form at noon. `--to 20270110` left that day out | A start went back a day only if it was after the end. Only dates with hyphens were days | A start is never in the future |
| With the first log absent, a tablet whose clock was eight years behind dated the day | The next log decided | Most of the logs do. In a tie, a clock that has gone back loses |
| An alert from no call stood twice | It is signed anew for the call that it goes out in | The form drops the first |
| Of 1,100 orders to 1,500 teams, most lost their counts at a turnover | Each took 20 KB of the orders' room | Counts have their own, and old ones keep only their start |

**Tests.** `tests/commands/records/truth.rs`, the last two of `ics309/merge/tests.rs`, and `a_thousand_long_counts_keep_their_totals`.
