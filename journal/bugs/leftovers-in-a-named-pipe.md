# A newcomer heard what had waited in a gateway's named pipe

Area: secrecy. Status: fixed.

**Found by** a tester of the command line, with real processes.

**How it showed.** A gateway crashed, its source wrote on, somebody joined, and the gateway was started again on the same FIFO.
The newcomer played 0.9 s of sound from before its seat.

**Cause.** A pipe's source was taken to have started with the peer, so what already waited was dated from then on.

**Fix.** What waits in a named pipe at the start is read and dropped, whether or not a call is resumed: a service that is
restarted hangs up first. A WAV's header still counts.

An unnamed pipe that a supervisor keeps across restarts had the same fault, and dropping its leftovers would cut `cat FILE |` too.
They are now dated from the pipe's time of access, which is when it was made or last read. So they are as old as they can be, and the rule
for newcomers does the rest.

**Tests.** `what_waited_in_a_named_pipe_before_the_gateway_started_is_not_sent`, `what_waited_in_a_pipe_that_a_supervisor_keeps_is_not_sent`.

**Cost.** A recording that is sent through a named pipe loses up to the pipe's 64 KB. Through `|` its start counts as older by the time that the
peer took to start. That age is read off the wall clock: if the clock has been set back past it, the leftovers are dropped, and a smaller step makes them seem that much younger.

**Wrong guess.** That a kept pipe could not be told from `cat FILE |`.

**Left.** It cannot be seen how long a source that was blocked has held the sound that it writes next.
