# The log recovered an alert, but not its cancel, and hid what else it had lost

Area: log. Status: fixed.

**Found by** a tester (a model), who killed a peer whose disk was full.

**How it showed.** Log and form had "ALERT raised", and no acknowledgement, cancel or talk. There was no `lost` row and no remark. From reading, the tester also saw that a recovered row took the id off a namesake.

**Causes.** Recovery made rows only of texts and raisings. And nothing on the disk said that lines were waiting in memory.

**Fix.** All of an alert's rows are made from the saved notes. An alert that a later one replaced gets no cancel.
While the disk refuses lines, the empty file `log/behind` says so. It needs no block. Readers take it for a `lost` row, and the next peer writes that row.
A recovered row leaves its author's label to the views.

**What the first fix missed.** Its test failed on its second run. A note is dated in whole seconds, so the form put recovered rows before a text of the same second, and could put a cancel before its alert.
They now stand after their author's earlier rows.

**Tests.** `an_alert_is_recovered_with_its_acknowledgement_and_its_cancel`, `rows_that_waited_for_the_disk_are_called_lost_if_they_died_with_the_peer`, `a_recovered_text_tells_namesakes_apart`,
`what_is_recovered_of_an_alert_stands_after_its_raising`.

**Cost.** The time of an acknowledgement is not saved, so the form puts a recovered one just after its alert, and says so. A `lost` row stands even if all that waited was recovered, so it now says that rows *may be* lost.
A disk that refuses even an empty file cannot be told of the loss.
