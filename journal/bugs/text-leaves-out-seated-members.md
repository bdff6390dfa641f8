# A text leaves out members who have seats

Still open, with no test, and no fix was tried. **Found by** the fault search, on `493f92ef`.

| Seed | What its timeline shows |
| --- | --- |
| 100000001000405 | A guest's text reaches four of the five others, and counts as 4 of 4. The fifth, also a guest, later misses its voice too |
| 100000001000880 | A text that is written just after a revocation, as its sender moves, counts as 3 of 3. A guest of the old list is left out |
| 100000001000311 | A text from an old view, after a revocation, counts as of 6. The checker wants one more |
| 1000002000114, 30000001000753 | A saved text is **never sent to anybody**, even if the run is made to last 100 s. Both calls have bars, old disks and successors |

**Cause, from reading and not shown.** A text names only those who may hear its sender at that moment. A member who is suspected or shut out, however briefly, is then neither a reader nor in the count.
That fits the first two. It is a guess for the rest.

The last two scenarios hold on 0.5.0, whose timing differs. So it is not known whether they are regressions.

In seed 1000002000106, a reader who had hung up before a text got it from the first copy, and was then left out of its count. That alarm was reported from another run, and does not show on this build.
