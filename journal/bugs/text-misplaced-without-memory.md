# A device that had lost its memory misplaced a text

Area: messages. Status: fixed.

**Found by.** The manual had the first case, and the developer (a model) met the others while mending their kin.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A reader with a full disk showed a text as new after a restart | It had nowhere to note that it had shown it | It tells each giver that it has, and whether its person has read it. They save that, and say so with the next copy |
| A text from a dead spot went to [the old list](text-for-an-old-list.md) after its sender's restart | Its age was lost with the process, and the wall clock must decide nothing | It is saved with its *moment*: how long after its author got the key of some view. A member who stayed knows when that was |
| A sender on an old disk overtook its own text, while no holder was in reach | Neither it nor its reader could know of that text | The late one is put before those whose moments are in later views |

That moved the sorting of a text that is sent again from the screen to the board. A tester found that an upgraded home then showed such a text last, so they are now sorted at each start too.

**What cannot be mended.** The late text still comes second: waiting for every former reader would let one dead device stop all texts.
A reader who can neither save nor reach anybody before it crashes has left no trace of having read.

**If nobody can date it.** No member may have kept its seat since that view, or the call may have moved. The text then went as it was signed, to a leaver who had rejoined too.
Now such a reader declines it, since its own process knows when it was out, and the sender counts it and is offered to send it. `a_text_from_a_dead_spot_misses_a_leaver_though_all_the_others_restart` was seen to fail,
and `a_leaver_takes_a_text_from_before_its_hang_up_and_one_from_after_its_return` guards the other side. The copy still reaches the leaver's device, which shows and saves nothing.

**Still open.** That takes the text's age and the reader's memory, so it fails if the sender or the leaver has restarted as well: `a_text_from_a_dead_spot_misses_a_leaver_who_has_restarted_too` is marked.
Nothing but the wall clocks then tells a text from before the hang-up from one after it. Withholding it from everybody whose seat is new would lose it for every restarted reader.

**Tests.** `a_full_disk_is_shown_a_text_once_through_a_restart`, `a_text_from_a_dead_spot_misses_a_leaver_though_its_sender_restarts` and `an_old_disks_texts_keep_their_order_while_no_holder_is_in_reach`.
`a_restarted_sender_still_gives_its_text_to_somebody_who_hung_up_after_it_was_written` guards the other side.

**Cost.** About ten bytes on each copy of a text, and fifty on the disk. Two members do not get a view's key at once, so a moment adds no reader.

**A regression.** The first try allowed 300 ms for that. A tester stalled the member who dates texts for 1.4 s, and a seated reader lost one. Now a reader is left out only if it had hung up 2.5 s before,
and it stays in the sender's count, with the offer to send it. So somebody who hung up within those 2.5 s still gets it. `a_member_who_got_a_key_late_takes_no_reader_from_a_restarted_senders_text` shows it.

A tester (a model) found two more: [a newcomer who was missed](text-missed-a-dropped-newcomer.md), and [a late text that was listed last](late-text-listed-last.md).

A later tester's record has the open case by another way: a companion who had hung up came back after a closing, and passed the text to a restarted reader whom its author had struck.
