# Three commands end with the wrong status, or no event

Area: screens. Status: open.

**Found by** testers (models), with real processes. Each showed in 3 runs of 3. The causes are by reading.

| Steps | What comes | Cause |
| --- | --- | --- |
| Stop the peer one second into a `replay` of eight | Status 0, and the last event says `playing` | Its waiter is dropped in silence (`session/transmissions.rs`) |
| Kill the `up` beside which `ring` or `join` waits | 21, `home_in_use`, though nothing runs there | `src/process.rs` keeps the error of its own try at the home |
| `via NAME --json`, with no name server | 2, as for a bad command line, and no `error` event | `parse_via` looks the name up inside the parser of arguments |

**Tests.** The first three of `tests/commands/open/answers.rs` are expected to fail. `names_that_fail_or_hang_keep_nobody_off_the_air` demands that status 2, and must change with the fix.
