# Of two cards in one picture, the page took one

Area: screens. Status: fixed.

**Found by** a tester (a model), on the page in Chromium.

**How it showed.** A picture with two cards' codes, as on the printed sheet, made the tablet one of the two people, with no question.

**Cause.** The reader gave the first code that it could read.

**Fix.** A picture with different codes is refused, in words. The camera goes on looking, and then wants one code alone five times.

**Test.** *a picture with two cards' codes is refused*, in `web/tests/truth.test.js`.

**Cost.** None.
