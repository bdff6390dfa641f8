# Eight more rosters gave wrong cards in silence

Area: organisation. Status: fixed.

**Found by** the second tester of the operator's tools.

**How it showed.** `MED-1` with an unseen direction mark, or in full-width letters, became another channel that prints the same.
`Eve,MED-1` made the channel her callsign. `MED-1(lead)`, `MED-1-3` and `MED-1:LOG-2` became channels of one. A channel that spilt
under *Role* was dropped, and a row that was cut short got no channel.

**Cause.** Each passed the rules for single cells.

**Fix.** A spelling that only looks like another row's channel is refused, and so are the missing cell and the spill. A channel of
one that adds to another's name is pointed out, and so is everybody with no channel. The odd spellings are not put right in
silence: where a whole roster uses one, new cards would then be on another channel than the old.

**Test.** New rows in `a_bad_row_is_named_with_its_cause` and `no_cell_or_row_…`, and `a_channel_of_one_that_only_adds_…`. They
were not run without the fix.

**Cost.** `enrolled` has one more field.
