# End shift deleted saved texts that the log lacked

Area: messages. Status: fixed.

**Found by** a tester (a model), on a disk that stayed full.

**How it showed.** 29 of 30 texts that were counted as saved never reached the log, which read as whole. The same happened if the peer was stopped and `log/` moved away to make room,
and once to a text that 0.4.0 had saved just before a power cut.

**Causes.** The saved notes are the log's second chance, and every change of hands deleted them. And the list of the notes that had been logged was only in `log/`. With no list, all were taken for logged.

**Fix.** A change of hands leaves the notes in `log/`: by a copy, or on a full disk by a rename. Readers take them for rows, and the next peer deletes the file once it has synced those.
The list is kept in the home too, so a log that is moved or deleted is followed by just what it lacked. With no list, the log itself is searched. Rows from before 0.5.0 name no note, and are matched by their words, one for one.

**Dropped.** Refusing End shift until the log is written: the card would stay on a tablet with a full disk. Recovering everything when the list is gone: deleting `log/` would no longer forget the past.

**Tests.** `the_end_of_a_shift_keeps_the_texts_that_the_log_lacks`, `a_log_that_is_moved_to_make_room_is_followed_by_just_what_it_lacks`, `an_old_log_s_rows_each_stand_for_one_saved_note`.

**Cost.** One more small file is replaced after each text. The first start after the upgrade reads the whole log, on the log's thread, and logs again the saved notes of a log that was deleted before it.
On a full disk with no `log/`, a home that has changed hands does not open until that folder can be made. If the disk takes back even the card's room, the peer exits with 23 after End shift, as before: it cannot save a new key.
