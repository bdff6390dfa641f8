# In the library, a move ended an urgent press and undid `set_listening`

Area: voice. Status: fixed.

**Found by** the third tester of the clients.

**How it showed.** After a regroup, a newcomer got the frames of a press and no `urgent`, and a peer with no output counted as a
listener.

**Cause.** Both were kept for each call, and the successor took over neither. The program hid that by setting them again at each
frame.

**Fix.** The successor takes both.

**Test.** `a_press_and_a_missing_loudspeaker_outlast_a_regroup`.

**Cost.** None.
