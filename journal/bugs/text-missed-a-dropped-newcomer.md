# A text from a dead spot missed a newcomer, and its count was whole

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A newcomer had a seat when the text was written, and was later out of range for a moment. It never got the text, and the sender read "3 of 3". So it went after 128 views, too.

**Cause.** The member who dates a text may itself have been behind, so it named only those whom every view since had seated. It said nothing of the rest.

**Fix.** A member who has kept a majority in touch looks only 2.5 s past the text, and it keeps the times of 8,192 views. Its reply also names those of whom it cannot tell.
The sender counts them, and is offered to send it to them.

**Tests.** `a_text_from_a_dead_spot_finds_a_newcomer_who_has_since_dropped_out`, `a_text_from_a_dead_spot_finds_a_newcomer_after_many_views` and
`a_text_from_a_dead_spot_counts_a_newcomer_who_hung_up_at_about_that_time` were seen to fail.

**Cost.** A count can include a newcomer who came after the text, if nobody can tell. The wire changed.
