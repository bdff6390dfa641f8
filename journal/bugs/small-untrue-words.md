# Small faults of the screens, and of an example

Area: screens. Status: fixed.

**Found by** the second tester of the clients.

| What showed | Cause and fix | Test |
| --- | --- | --- |
| `u y u y`, typed in a panic, ended the urgent press, and the last `y` voted on an open expulsion | The terminal lacked the page's guard. Those two keys now mean nothing until a rest of 1 s | web/tests/terminal.test.js |
| At 80 columns the urgent line lost its third name, with no sign | It was cut to one row. It wraps, and whatever else is cut ends in `…` | None |
| *No call yet. y: open it* stayed up beside *On the air* | Nothing closed it. The channel's call now does | None |
| `status` said *You can talk* to somebody whom nobody could hear | It says *Only those in reach hear you* | None |
| `o'neil` missed O’Neil | Apostrophes are left out of the search | web/tests/crowd.test.js |
| The example on `Node` left a call of two frozen | It dropped the peer before it had voted on its own leave. It waits for `Ended` | It is only compiled |

**Not changed.** Somebody who has just come in is cited as a guest until their credential arrives, and a printed line is not corrected. That errs on the safe side, and the manual says it.

**Cost.** In the terminal, `u` ends an urgent press only after its first second. `o` does so at once.
