# A seated member on an old or empty disk is struck from a text

Area: messages. Status: open.

**Found by** [the search](../ninth-release-search.md), and traced by somebody who did not write the code (a model), from timelines. It is new with [the rules of a stay](../rules-of-a-stay.md): 0.8.0 delivers these texts. The sender is told who lacks them.

- **Seed 30000271100471.** A member hangs up and rejoins, and then an old disk revives its ended stay. It is seated and live, and gets neither of two texts. `has_ended && !is_back` in `board/stays.rs` strikes it: who was present is lost when the author restarts, and omits a reader who is down.
  If that member is then cut off, both releases list it as having left, and a later text neither reaches nor names it.
- **Seed 95000271100270.** A member restarts with an empty disk 110 ms before five texts. Its new life is not yet present, so it is struck, and misses four.

The rules were kept, since without them leavers read later texts.

**No fix was built.** Two were weighed, by reading, once [a reader declined what it cannot prove](leaver-on-an-old-disk-read-a-text.md).

| Option | Why it was not taken |
| --- | --- |
| The author strikes nobody who is still listed in that stay, and leaves it to the reader | If only a relative has recorded the hang-up, the reader's own branch proves its stay, and it would read a later text that the author now keeps from it |
| A reader who learns that its stay has ended begins another | That is right, and cheap now that a seat can change its stay. But a mover's book reaches others only for names that the view misses, so a seated reader never learns. That lesson is what to build |

Until then a book forgets the hang-up of a seated stay after some seconds with a majority, which ends the window. The second seed is as it must be: nobody can know that the reader had not hung up.

**Test.** `a_text_reaches_a_member_whose_old_disk_has_revived_an_ended_stay` in `crates/lab/tests/traps/notes/stays.rs`, which is expected to fail.
