# A serial port's other line stayed raised

Area: equipment. Status: fixed.

**Found by** a tester (a model), who held the code against what it talks to.

**How it showed.** With `--serial` and `--ptt dtr`, RTS was still up after 5 s of silence. A cable that keys on either line would transmit without end.

**Cause.** Opening a port raises both lines, and only the chosen one was ever set.

**Fix.** Every order sets both.

**Test.** `the_serial_line_that_is_not_the_key_is_lowered_unless_it_powers_the_cable`, with mock lines.

**Cost.** A cable that draws its power from the other line needs `--raise-other-line`.
