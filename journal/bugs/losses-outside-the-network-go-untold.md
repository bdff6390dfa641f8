# Words that are lost outside the network go untold

**Found by** a tester (a model), with real processes, on 0.6.0. **Still open.**

| How it shows | Cause | Marked test, in `tests/commands/unheard.rs` |
| --- | --- | --- |
| A press within 2 s hides who missed the one before | The screens look only at the last transmission | `a_press_that_follows_at_once_…` |
| In an urgent press, a member who has muted the channel counts for every speaker | A device listens to a call, not to each speaker | `whoever_answers_an_urgent_press_…` |
| `say` on a gateway exits with 0 though the other gateway airs none of it | The same | `a_gateways_message_…` |
| A speaker's peer stalls, or its phone is out for 1.5 s, and all are said to have heard | `Reach` knows only the frames that were sent | None |
| A gateway stalls for 1.1 s, and nobody is told | All frames come, and the jitter buffer drops them | None |
| A listening phone is out for under 3 s, and nobody is told | Its link reports no shorter loss | None |
| A phone that is back is not told who spoke | Its peer was deaf, never away | None |

## An attempt, which is not in the release

- A live microphone of which nothing is sent for 400 ms marks its transmission as missed by all.
- An output that stands still for 600 ms tells those whom it was playing, as a gateway does of unaired talk.
- A device that counts as listening tells each speaker whom it does not play.
- A press takes the place of an earlier one on the screens only 5 s after that one's end.

Five tests, one for each of the first five rows, failed without it and passed with it, in one run each. The tester's five scripts and their controls passed too.
The script of the speaking phone could not set its scene. The attempt does nothing for the last two rows.

It was ready too late, and three things were left:

- Of 104 nearby tests, run once under load, `a_serial_port_s_lines_key_the_radio_and_tell_its_squelch` failed. That is not traced. The page's tests were not run.
- A stalled gateway was named, but `say` still exited with 0. It aired 6.7 s of a message of 6 s, so the words may have gone out again.
- *Heard by* still counted a listener who passes the speaker over, for as long as the talk lasted.

The two tests with stalls are not kept as marks. Load can stretch a stall until the peer counts as out of touch, which is told, so they might pass by chance.
