# A key answered a question that the terminal had not shown

Area: screens. Status: fixed.

**Found by** a tester of the clients, on a real terminal whose output was stopped.

**How it showed.** The screen asked whether to let Sam in, and stalled. Ana typed `y`, saw no change, and typed it again 1.5 s later. That carried an expulsion of which not a byte had reached her.
`h y`, typed twice in the same way, left two channels. And `2 u y`, bunched by a pause, was taken for a paste, so the urgent press was lost.

**Cause.** The 0.7 s for reading ran from when the view changed, whether or not the terminal had taken the frame. [The earlier fix](keys-that-come-together.md) covered only keys that lag.

**Fix.** The thread that draws reports each frame that it has written, and the time runs from the first that holds the question, the ring or the hang-up. A channel's number may come before an urgent press.

**Test.** `a_question_that_a_stalled_screen_has_not_shown_takes_no_answer` and `a_hang_up_that_is_typed_again_on_a_stalled_screen_ends_one_call` in `tests/commands/terminal.rs`.

**Cost.** A stalled terminal can answer no new ring or question, and hang up only one call. The button and Ctrl-C work as before.

**A question that did not fit.** The tester of this fix was on five channels in a window of 24 rows. The chosen call is drawn last, and was cut off with its question, which `y` then answered.
That question now stands in the foot, which is always drawn (`the_question_that_a_key_answers_is_shown_though_the_calls_do_not_fit`).

**What it left open.** If whatever reads the terminal hangs, the kernel's buffer takes the frame, and a key answers it (`a_question_that_waits_in_a_terminals_buffer_takes_no_answer`).
Only an answer from the terminal, such as its cursor's position, would show that. But a terminal that gives none could then never vote. It was not tried.
Both the receipts and that gap went when [answers got numbers](../answers-by-number.md).
