# A device that has lost its memory can misplace a text

Still open. The manual had the first case, and the developer (a model) met the others while mending their kin.

| Case | Why it is left |
| --- | --- |
| A reader with a full disk shows a text again after a restart | It has nowhere to note that it has shown it. Its sender knows, but to stop giving it would lose a text that the person may never have read |
| A sender on an old disk overtakes its own text, while no holder is in reach | Neither it nor its reader can know of that text. Waiting for every former reader would let one dead device stop all texts. See [the case that is mended](text-overtakes-after-an-old-disk.md) |
| A text from a dead spot goes to [the old list](text-for-an-old-list.md) after a restart or a move | Its age is lost with the process, and the wall clock must decide nothing. A member's history of views does not follow a move, though it could. |

**Tests.** Three in crates/lab/tests/traps/notes/lost.rs are marked as expected to fail.
