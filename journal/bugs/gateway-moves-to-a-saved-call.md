# A gateway played its sound into a call that nobody had chosen

Area: equipment. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** A gateway had crashed in one call. It was started with a ticket for another and `--mic message.wav`, and was
refused there. All 8 s of the message went to the old call. `ring NAME --mic` did the same.

**Cause.** When the chosen call ends, the next takes its place, muted. But a file cannot be muted. And a saved call was offered to
it like any other.

**Fix.** A file's place goes to no call that was there already, and a saved call is muted for a gateway whose command names
another.

**Test.** `a_file_never_moves_on_to_another_call_by_itself`.

**Cost.** A gateway in two calls is silent after its own ends, until `muster talk`.
