# An alert forgot a reader who dropped out

Area: messages. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** Somebody who died just before an alert, and was then dropped, was not among those who had not acknowledged it.

**Cause.** An alert's roll had only those who were dropped before it.

**Fix.** It keeps every person to whom the alert has been on its way.

**Test.** `an_alert_goes_on_naming_a_reader_who_drops_out_without_acknowledging`.

**Cost.** A line for each reader in its sender's file.
