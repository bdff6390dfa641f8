# A plain alert bore the words of another call's

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Somebody hung up with an alert standing. Days later a plain alert in another call showed its words.

**Cause.** A plain alert keeps the words of the one that stands, and that was looked for in ended calls too.

**Fix.** It keeps only those of an alert in a call that the person is in, or that nobody has yet.

**Test.** `a_plain_alert_does_not_bear_the_words_of_one_that_was_left_in_another_call`.

**Cost.** None.
