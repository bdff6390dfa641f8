# Rosters misread in silence

Area: organisation. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** Nine ordinary rosters gave wrong cards with status 0. `not CMD-1` granted that channel, and
everybody who wrote `MED-1 and LOG-2` shared a channel `AND`.

**Cause.** The reader was lenient wherever it could make some sense of a row, in two ways. It guessed that one
plain word among numbered ones is a channel. And it dropped whatever it had no use for: `Channel 2`, cells under no
title, a surname beside `Name`, the order of a second header, and rows that an open quote had swallowed.

**Fix.** A plain word counts only if another cell gives it as a channel. A cell that may matter is either used or
refused, by row. The same rule caught `MED-1, 2`, `MED-1..3`, `#REF!`, and people whom a sort had put above the
header. Chinese and Arabic commas part channels.

Joining `Name` and `Surname` was considered. A device's key depends on the name, so that would have given new keys
to people who hold cards. The row is refused only if the name lacks the surname.

The CSV reader forgives any quote, so counting delimiters in a cell missed short rows. A cell that runs over a
line's end must now stand in the file exactly as quoting it would give.

A second look found more of the kind. `(CMD-1)`, `CMD-1?`, `MED-*`, `MED-1–MED-3`, `No` and a name whose quotes had survived
each became a channel of its own. And the check of surnames refused sound rosters: a `Display name`, a surname of `N/A`, and
every Chinese name, which has no space to find the surname by.

**Tests.** `src/org/roster/tests.rs`.

**Cost.** `MED-1 LOG` is refused if no cell has `LOG` apart, and so are notes in a column with no title.

**What no reader can tell.** `Ann,A1,MED,LOG` under `name,callsign,channels,team` is, byte for byte, both a sound row and two
channels that lack their quotes. So a spill is refused only under a title where no channel belongs, such as `Notes` or `Phone`,
and if it looks like one: another row has it, or it is `MED-2` after `MED-1`. Otherwise the card has too few channels, never
too many. Likewise `MED-1-3` is a sound name.
