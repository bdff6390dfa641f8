# A pipe stays late after a stall of over a minute

Area: voice. Status: open.

**Found by** a tester (a model), with real processes, in 3 runs of 3.

**How it shows.** A live source feeds `--mic -`. Its link stalls for 70 s, the backlog of silence comes at once, and then it keeps to real time. Members get each later word 70 s late, and whoever joins afterwards gets none. Nothing had changed 108 s later. After a stall of 50 s it recovers.

**Cause.** The intake holds a minute. While it is full, `Intake::push` takes the source for a file that the reader paces: it resets the backlog, so no silence is dropped, and gives each block the arrival of the one before. A live source keeps it full for good.

**A fix** must tell a file from a live source once the queue is full. None was tried.

**Test.** `a_stall_of_over_a_minute_adds_no_lasting_delay` in `tests/commands/open/pipe.rs`, on a simulated clock, is expected to fail.
