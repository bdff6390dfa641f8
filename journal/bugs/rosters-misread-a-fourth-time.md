# Seven more rosters gave wrong cards

Area: organisation. Status: fixed.

**Found by** the last tester of the operator's tools. Each is now refused by its row.

| Roster | What it gave | What tells it |
| --- | --- | --- |
| Ditto marks in two following rows | One person got the next one's channel, who got no card | A cell of several lines that starts with the delimiter |
| A plain "CSV" with `?` for each letter outside its code page, in three forms | Two teams on `???-1`, a verified `?ukasz`, a row skipped | A `?` in a name, callsign or channel |
| Channel and callsign changed places, in two forms | A channel as a callsign | The callsign is a channel that the row lacks, is unlike the other callsigns, and another cell is like them |
| `B1`, and `B1` with an unseen mark | Two cards that print alike | Callsigns are compared as they are seen |

**What that missed and broke,** as the next tester found. Ditto marks side by side, before a word, or at the end of short rows are now refused too.
Right rosters were refused for a row number that looked like a callsign, or for `???` in the notes. So a column that looks like callsigns in
other rows too is no sign, and a row of question marks needs them in two cells.

**Tests.** New rows in `src/org/roster/tests.rs`, and `a_callsign_may_be_the_name_of_a_channel`.

**Cost.** A name that really has a `?` must lose it, which gives that person a new key.

**Turned down.** To refuse every callsign that is a channel's name. MED-2 may well work on MED-1, beside a channel MED-2. So in such a
scheme a swap still goes unseen.

**A last round.** A tester of those mends found that one channel shaped like a callsign turned the check for a swap off for the whole roster, and that a row with only a lost name was passed over again.
A lookalike in the channels' column now counts if no other row has that cell. Two costs stay, each a refusal that names its row: somebody whose callsign is a channel's name, and who is alone
on a channel that looks like a callsign; and a well-quoted cell that is only a comma, or has several lines and ends in one, since ditto marks leave the same bytes.

**And one more.** The next tester of the operator's tools swapped a callsign with two channels (`Cy,"MED,LOG",C1`), which passed since only whole cells were compared. Cells are now compared by their parts, which also ends
the refusal of a sound roster. Translated errors (`#BEZUG!`, `#NV`), a lost name of one word and a ditto mark after a space are refused too. A swap that no shape gives away (`Cy,MED,Charlie`) is pointed out and not refused,
since a real roster may have a BASE who is alone on another channel.

That let one person's swap through if it stood on two rows, and a row of lost channels, as its tester found. Both are refused again. The first mend of that refused two leads, MED and LOG, on a channel of their own, so a swap is now a channel that only one name is on. What stays: a swap whose callsign another row lists as a channel goes unseen, and a
well-quoted note is refused if its last line has two commas and ends in a comma and a space.

**Still open.** The last check found that those names are compared to the letter. So `Cy Ng` and `CY NG` on two swapped rows pass (`a_swap_on_two_rows_is_seen_however_the_name_is_spelt`, marked), and one person's two sound rows on a channel of their own can be refused.
Folding the case would mend that example, but not `Cy` beside `Cy (spare)`, which has the same cells as two leads who share a channel. Each of four rules has traded one such roster for another.

**As of 0.5.0,** the tests that are called marked above pass with no mark.
