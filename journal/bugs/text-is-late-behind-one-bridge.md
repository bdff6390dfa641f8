# A text is late for a reader behind one bridge

Area: messages. Status: open.

**Found by** a tester (a model), with real processes, on `e15eb83d` and on `b0ae8d40`.

**How it shows.** In a call of 30 with no loss, one member reaches only one other, who relays. It keeps its seat, and plays all the talk. A text from a member who does not talk takes 10 to 21 s to reach it, where 10 are promised.
The bridge has it within a second. Calls of 18 to 24 showed it too. Alerts took 3.5 s at most, and a reader that was cut only from the writer had its text in 2 s. No text was lost.

**Cause,** by reading. Both ways there are slow.

- Unless audio waits, the writer's search asks one member a round, drawn with no memory, and the rounds slow to one a second (`some_helpers` in `crates/link`).
- The bridge waits 6 s, and 2 s more for each holder between it and the reader in the ring, with no limit (`next_readers` in `crates/notes`). For an alert, twice as many holders set out after each wait.

**No fix was tried.** Either a search that asks everybody while a text waits, or the alert's doubling, should do. Both send more to a reader who is dead.

**Test.** `a_text_is_in_time_for_a_reader_behind_one_bridge` in `crates/lab/tests/traps/notes/chains.rs` is expected to fail.
The writer's draw is luck, so it plays up to 32 seeds, and stops at the first late text. Of 24, ten were late, and the slowest took 32 s.
