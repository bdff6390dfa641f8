# `org take` lost moves and revocations, and gave cards for the words of a channel

Area: organisation. Status: fixed.

**Found by** testers (models) who ran the office by the manual.

**How it showed.** People on `SAR COMMAND`, or on `DIV A, COMMAND`, got cards for COMMAND. A replaced card, a corrected name or a restored office lost a person's moves.
A revoked tablet was not listed if its row had changed, or its deputy was revoked. Accented letters of a plain CSV were lost.

**Cause.** `take` went from the roster to the register to the plan, and skipped whatever did not match. It wrote names that `enrol` had to guess at.

**Fix.** It starts from the plan. Each moved device is matched to a row by the key, or by its callsign and a name that only gained words, or else is named. Revocations come from the plan alone.
The register remembers the channels that were taken up, and `enrol` reads those as they stand. `take` reads its own output back, and writes nothing unless everybody has the channels that were meant.
A callsign alone is no match: it may have passed to somebody else.

**Tests.** `tests/commands/organisation/taking.rs`, `a_mark_after_a_name_keeps_its_words_from_being_channels`.

**Cost.** `take` now writes the register, and adds to the declared channels. A deputy cannot make a channel with `;` or `?` in its name.
