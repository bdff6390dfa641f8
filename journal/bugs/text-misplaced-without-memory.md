# A device that had lost its memory misplaced a text

**Found by.** The manual had the first case, and the developer (a model) met the others while mending their kin.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A reader with a full disk showed a text as new after a restart | It had nowhere to note that it had shown it | It tells each giver that it has, and whether its person has read it. They save that, and say so with the next copy |
| A text from a dead spot went to [the old list](text-for-an-old-list.md) after its sender's restart | Its age was lost with the process, and the wall clock must decide nothing | It is saved with its *moment*: how long after its author got the key of some view. A member who stayed knows when that was |
| A sender on an old disk overtook its own text, while no holder was in reach | Neither it nor its reader could know of that text | The late one is put before those whose moments are in later views |

That moved the sorting of a text that is sent again from the screen to the board. A tester found that an upgraded home then showed such a text last, so they are now sorted at each start too.

**What cannot be mended.** The late text still comes second: waiting for every former reader would let one dead device stop all texts.
A reader who can neither save nor reach anybody before it crashes has left no trace of having read.

**Still open.** If no member has kept its seat since that view, or the call has moved, nobody can date the text, and it goes as it was signed. So does one whose author restarts both before and after writing it.
Withholding it from everybody whose seat is new would lose it for every restarted reader, and was not tried. `a_text_from_a_dead_spot_misses_a_leaver_though_all_the_others_restart` is marked.

**Tests.** `a_full_disk_is_shown_a_text_once_through_a_restart`, `a_text_from_a_dead_spot_misses_a_leaver_though_its_sender_restarts` and `an_old_disks_texts_keep_their_order_while_no_holder_is_in_reach`.
`a_restarted_sender_still_gives_its_text_to_somebody_who_hung_up_after_it_was_written` guards the other side.

**Cost.** About ten bytes on each copy of a text, and fifty on the disk. Two members do not get a view's key at once, so a moment adds no reader.

**A regression.** The first try allowed 300 ms for that. A tester stalled the member who dates texts for 1.4 s, and a seated reader lost one. Now a reader is left out only if it had hung up 2.5 s before,
and it stays in the sender's count, with the offer to send it. So somebody who hung up within those 2.5 s still gets it. `a_member_who_got_a_key_late_takes_no_reader_from_a_restarted_senders_text` shows it.

A tester (a model) found two more: [a newcomer who was missed](text-missed-a-dropped-newcomer.md), and [a late text that was listed last](late-text-listed-last.md).
