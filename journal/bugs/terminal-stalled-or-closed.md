# A stalled terminal made the peer deaf, and a closed one killed it

**How it showed.** With output stalled, as over a dead SSH link, three SIGTERMs did nothing and the sound went on. Closing
the window froze a call of two, or took a whole core where SIGHUP was ignored.

**Causes.** One thread read keys and drew, and held a lock while it wrote. The signal's thread wanted that lock before
hanging up. Ctrl-C and the release of Space were stuck behind the same write. SIGHUP had no handler. And crossterm reads
a terminal that has hung up in a loop with no way out.

**Fix.** Drawing has its own thread, and is offered frames without waiting. Closing waits half a second for it. SIGHUP
hangs up, unless it was ignored at the start, as by `nohup`: then the peer mutes and goes on. The keys' thread does its
own waiting, and so sees the hang-up first.

**A failed try.** crossterm's `use-dev-tty` has no such loop, but brings in another crate and a second `thiserror`.

**Tests.** `tests/commands/terminal.rs`, on a real pseudo-terminal.

**Cost.** Closing the window hangs up for good, where it used to leave the calls saved. Under `nohup`, a window that
closes in the middle of an escape sequence can still reach crossterm's loop.
