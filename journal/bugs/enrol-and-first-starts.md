# `enrol` without its folder, and first starts on a full disk

Area: organisation. Status: fixed.

**Found by** the second tester of the operator's tools.

| What showed | Cause and fix |
| --- | --- |
| With the folder of cards deleted, as the field guide advises, `enrol` did not name those who needed a new card | It compared only with the files. It now also asks the register |
| With a `.card` moved away and its row changed, `enrol` refused its own QR code as *in the way* | It knew only today's image for its own. A square PNG of one bit a pixel, under a callsign in the register, now counts too |
| A conversion that met a full disk was not tried again until the next start, so the earlier release did not refuse the home | It is tried again with the saving of the name |
| A home with a card that had never run could not start on a full disk | It lacked the folder of its socket. `init` makes it. A home from an earlier `init` still needs one free block |

**Tests.** `who_needs_a_new_card_is_known_without_the_old_files`, `a_home_that_could_not_be_converted_at_the_start_…` and
`a_home_that_has_only_taken_its_card_starts_on_a_full_disk`.

**Cost.** None.
