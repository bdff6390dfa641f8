# Nine more rosters gave wrong cards, or none

Area: organisation. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A person above the header got no card unless her channel was used below. `MED-1;#REF!` gave a channel `#REF!`.
`Lee, Sam,S1,` made Sam a callsign. A row with semicolons, a second header with other titles, and `not` on a line of its own were
all taken.

**Cause.** [The first fix](rosters-misread.md) looked at whole cells, and forgave what was empty.

**Fix.** Each is refused by its row.

**Test.** `a_bad_row_is_named_with_its_cause`, `no_cell_or_row_that_may_matter_is_dropped_in_silence`.

**Cost.** No channel can be called AND, BUT, EXCEPT, NOT, OR or TO. A title of three cells that reads as a person is refused.

**What that fix broke,** as the tester who tried to break it found. A title such as `Incident:,INC-2027-014` looked like a code,
and a row with a space after every comma looked like a name that was cut. Now a row above the header is a person's if it has a
channel, or a callsign of the shape of one below. A name is cut if the next cell begins with a space, and two of these hold: there is a cell too many,
the callsign has no digit, and the cell after that begins with no space.
