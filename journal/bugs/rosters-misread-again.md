# Nine more rosters gave wrong cards, or none

**Found by** the tester of the operator's tools.

**How it showed.** A person above the header got no card unless her channel was used below. `MED-1;#REF!` gave a channel `#REF!`.
`Lee, Sam,S1,` made Sam a callsign. A row with semicolons, a second header with other titles, and `not` on a line of its own were
all taken.

**Cause.** [The first fix](rosters-misread.md) looked at whole cells, and forgave what was empty.

**Fix.** Each is refused by its row. Above the header, a row is a person's if its callsign looks like a code, since `Updated:,5
Jan 2027` must still pass as a title.

**Test.** `a_bad_row_is_named_with_its_cause`, `no_cell_or_row_that_may_matter_is_dropped_in_silence`.

**Cost.** No channel can be called AND, BUT, EXCEPT, NOT, OR or TO. Above the header, a person with a callsign of letters alone
and no channel that another has still looks like a title.

**What that fix broke,** as the tester who tried to break it found. A title such as `Incident:,INC-2027-014` looked like a code,
and a row with a space after every comma looked like a name that was cut. Now a callsign must have the shape of one below the
header, and only one cell may begin with a space. `Lee, Sam,S1` and `Cy; C1; MED,OPS` still pass: each has just as many cells as a
sound row.
