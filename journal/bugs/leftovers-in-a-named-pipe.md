# A newcomer heard what had waited in a gateway's named pipe

**Found by** a tester of the command line, with real processes.

**How it showed.** A gateway crashed, its source wrote on, somebody joined, and the gateway was started again on the same FIFO.
The newcomer played 0.9 s of sound from before its seat.

**Cause.** A pipe's source was taken to have started with the peer, so what already waited was dated from then on.

**Fix.** What waits in a named pipe at the start is read and dropped, whether or not a call is resumed: a service that is
restarted hangs up first. A WAV's header still counts.

**Test.** `what_waited_in_a_named_pipe_before_the_gateway_started_is_not_sent`.

**Cost.** A recording that is sent through a named pipe loses up to the pipe's 64 KB. Through `<FILE` or `|` it does not.

**Left.** An unnamed pipe that a supervisor keeps across restarts looks just like `cat FILE |`, so its leftovers are still sent.
Nor can it be seen how long a source that was blocked has held the sound that it writes next.
