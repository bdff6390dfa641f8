# Notes were lost to make room, or with one damaged byte

Area: messages. Status: fixed.

**Found by.** The manual had both as limits.

**How it showed.** The 1,001st note could push out a text that nobody else had. Any damage set the whole file aside.

**Cause.** Room was made by age alone, and the file's checks cover whole pages.

**Fix.** What stands, or has reached nobody, does not count towards the 1,000. From a damaged file every note is taken whose signature holds.

**Test.** `a_thousand_later_notes_push_out_no_text_that_nobody_else_has`, and `damage_costs_only_the_note_that_it_hits`.

**Cost.** Salvaged notes have lost their marks, so an alert sounds again and texts are unread. A file that cannot be read at all is still set aside.
