# A key answered a question that the terminal had not shown

**Found by** a tester of the clients, on a real terminal whose output was stopped.

**How it showed.** The screen asked whether to let Sam in, and stalled. Ana typed `y`, saw no change, and typed it again 1.5 s later. That carried an expulsion of which not a byte had reached her.
`h y`, typed twice in the same way, left two channels. And `2 u y`, bunched by a pause, was taken for a paste, so the urgent press was lost.

**Cause.** The 0.7 s for reading ran from when the view changed, whether or not the terminal had taken the frame. [The earlier fix](keys-that-come-together.md) covered only keys that lag.

**Fix.** The thread that draws reports each frame that it has written, and the time runs from the first that holds the question, the ring or the hang-up. A channel's number may come before an urgent press.

**Test.** `a_question_that_a_stalled_screen_has_not_shown_takes_no_answer` and `a_hang_up_that_is_typed_again_on_a_stalled_screen_ends_one_call` in `tests/commands/terminal.rs`.

**Cost.** A stalled terminal can answer no new ring or question, and hang up only one call. The button and Ctrl-C work as before. Output that waits in a link's own buffers counts as shown.
