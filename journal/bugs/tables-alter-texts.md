# The tables put an apostrophe into positions and telephone numbers

Area: log. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** "51.507, -0.128" stood as `51.507,' -0.128` in `log --csv` and `ics309 --csv`.

**Cause.** The guard against formulas took each part after a comma for a cell.

**Fix.** A cell with a comma is in quotes, which a spreadsheet that splits at commas heeds, so that guard is gone. After a semicolon, a space and a plain signed number are left alone.

**Test.** `a_position_or_a_telephone_number_inside_a_text_stays_as_it_was_typed`.

**Cost.** None. A cell that begins as a formula still gets its apostrophe.
