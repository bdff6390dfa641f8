# No screen could raise an alert without a seat, or knew that one was taken

Area: messages. Status: fixed.

**Found by.** Testers (models).

**How it showed.** After a restart out of reach, Urgent was disabled, the page had no Alert, and `u` and `e` did nothing. The page closed its dialog for a stalled peer that never took the alert. The terminal refused an alert or a text once its call had a new id. With the chosen channel silent, the header named another, and Urgent went only there. Cancel alert did nothing under another dialog.

**Cause.** Every way to an alert began at a listed call's present id, and the page took sending for success.

**Fix.** Both screens raise one with no call. Any id of a call takes its notes. The page keeps an alert until a scene shows it saved, says meanwhile that it is not raised, and sends it again on a new line.

**Test.** web/tests/drafts.test.js, and `an_old_id_of_a_call_still_takes_a_text_and_an_alert_after_a_restart_is_new`.

**Cost.** A page that is closed before its peer is back loses that alert, as it warns.
