# A text that was sent again was shown after a later one

Area: messages. Status: fixed.

**Found by** the fault search, in seed 1000003002786.

**How it showed.** Texts from a dead spot named somebody who had hung up, and were struck for them. Their author sent the last one again, and then wrote another. The reader showed that one first.

**Cause.** A new text named no struck text as its forerunner, though that was owed again. The old one still named its own forerunner, so it lost a round trip. And only texts that did not name their reader were sorted.

**Fix.** A text follows any that names its reader and is owed to it. One that still comes late is put before its author's later ones.

**Test.** `a_text_that_is_sent_again_to_a_leaver_is_not_overtaken_by_the_next`. It was written after the fix. Its story, as a scenario, was seen to fail on 0.6.0.

**Cost.** None.
