# The last checks of 0.8.0

Area: testing. Status: measured.

All are of a release build of `48778463`. Since then only tests and prose have changed. [The promises from outside](promise-check.md), [the search](eighth-release-search.md),
[the figures](eighth-release-figures.md), [the fleet](where-the-time-goes.md#the-third-table) and [the soak](memory-under-churn.md) have their own entries.

| Check | Result |
| --- | --- |
| 35 saved homes of formats 1 to 8, converted whole, killed at each write, refused space from each write, and on a full disk | 1,668 conversions, and none differs |
| The commands, options, statuses and JSON fields of one story on 0.7.0 | All are still there |
| `cargo install --git`, and the package, outside the checkout | The two call each other, and the package's demo holds |
| `.ci/windows` | Passes at `5dff0215`. At `48778463` one new unit test replaced a file that it still held open |
| Testers' reproductions of bugs that were mended, with real processes | 146 of 146 are right |
| `bench/same.py`, across the renaming and the last change to the courier | 43 of 43 runs are the same |

The first install did not compile, because our own build folder kept a crate of an earlier commit. With Muster's crates cleaned from it, it did.

## CI

The first full run on this source failed in one browser test, which read a dialog's box before the page had answered a resize, and its button's after. It was the third time that CI failed in that suite alone, each time in another test.
We did not make CI try a file again, since that would also pass [the product's own races](races-found-by-lag.md), of which five were found. So the suite can still fail by chance.

The second full run, in a fresh clone of `ccd148a4`, passed in 23 minutes. Only prose has changed since.
