# Pinned seeds that the rules of a stay dealt again

Area: testing. Status: open.

[The rules of a stay](rules-of-a-stay.md) add a view after a hang-up that is taken back, and a few bytes to some texts. Any such change deals every later loss anew.

## The rates

These are runs of `muster lab sim crates/lab/tests/found/left_call_gains_a_companion.toml --seed N`, from 2001 on, that break a promise beyond the test's older marks. A report lists only so many violations, so all rows may be too low. The parent is from just before the rules, and lacks some other changes too.

| Build | Fail | With `integrity` |
| --- | --- | --- |
| The parent | 24 of 200 | 0 |
| With a new stay for a restarted mover | 42 of 200 | 7 |
| And 4 s for a reader to mend its seat | 43 of 200 | 6 |
| And that new stay in the mover's own branch too | 28 of 156 | 4 |
| **With no new stay for it. This was taken** | 24 of 154 | 0 |

So the first form was worse than its parent, and [was taken back](bugs/leaver-on-an-old-disk-read-a-text.md). The last is 16% against 12%, which so few seeds cannot tell apart. It fell short of 200 seeds for want of time.

## The marks

| Scenario | Seeds | What shows |
| --- | --- | --- |
| `left_call_gains_a_companion` | 1, 4, 5 | Gaps and a late key behind its full backhaul, and waits of up to 20 s after the last heal. [Earlier attempts](stays.md#the-three-red-tests) did not mend that backhaul. The waits were not traced |
| `six_regroups_at_once` | 7 | One join waits 10,561 ms, where 10,000 is the limit. It was not traced, and no rate was measured for the last build. An earlier one broke a promise on 7 of 11 fresh seeds, and the parent on 7 of 12 |

`dishes` failed under the first form, and holds again. Two members whose site had changed address were seated, lacked the two views before, and fetched those only 2 s later. The parent and that form each failed on the same 2 of 17 fresh seeds. No mend was tried.
