# A line of six stays in two calls

Area: merging. Status: open.

**It is open, is not traced, and has no test.** A tester (a model) found it with real processes: six devices start at once, and each is in range of its neighbours alone.

In one later run, on a loaded machine, one line of six was still apart after a minute. The device at its end was cut off in view 5 of one call. The other five were live in view 70 of another.
So many views suggest that somebody was seated and dropped over and over. That is a guess, and nothing was tried.
