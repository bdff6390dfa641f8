# A stalled terminal made the peer deaf, and a closed one killed it

Area: screens. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** With output stalled, as over a dead SSH link, three SIGTERMs did nothing and the sound went on. Closing
the window froze a call of two, or took a whole core where SIGHUP was ignored.

**Causes.** One thread read keys and drew, and held a lock while it wrote. The signal's thread wanted that lock before
hanging up. Ctrl-C and the release of Space were stuck behind the same write. SIGHUP had no handler. And crossterm reads
a terminal that has hung up in a loop with no way out.

**Fix.** Drawing has its own thread, and is offered frames without waiting. Closing waits half a second for it. SIGHUP
hangs up, unless it was ignored at the start, as by `nohup`: then the peer mutes and goes on.

Looking for the hang-up before each call of crossterm was not enough. After half an escape sequence, which Alt-[ sends, crossterm
waits inside for the rest. The screen froze, and a window that closed then left the microphone open and a core busy. So
crossterm has a thread too, and when the screen ends, standard input becomes a silent pipe on which that thread rests.

**A failed try.** crossterm's `use-dev-tty` has no such loop, but brings in another crate and a second `thiserror`.

**Tests.** `tests/commands/terminal.rs`, on a real pseudo-terminal.

**Cost.** Closing the window hangs up for good, where it used to leave the calls saved. Where a terminal does not mark
a paste, one of one or two letters is the same bytes as those keys, and no program can tell them apart.
