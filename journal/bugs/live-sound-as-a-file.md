# `--mic FIFO` played a newcomer all that was said before it joined

Area: secrecy. Status: fixed.

**Found by** the tester who tried to break the fixes of audio.

**How it showed.** A live source wrote to a named pipe, whose path was given to `--mic`. A newcomer heard 2 s of tone from before
its seat, and all else 5.6 s late.

**Cause.** Any path was taken for a recording, which waits for company and is dated as it is read.

**Fix.** The path of a pipe is refused, and the message names `--mic -`.

**Test.** `a_pipe_is_refused_as_a_file_to_say`.

**Cost.** `--mic <(COMMAND)` must become a file, or `COMMAND | muster … --mic -`, which does not wait for company.
