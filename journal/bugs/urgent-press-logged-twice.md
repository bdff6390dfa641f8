# One urgent press was logged twice

Area: log. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** After a cancel within 2 s, on a tablet that changed hands while the alert stood, and on the form beside a returner's log.

**Cause.** A cancel hid that the press had been heard. The row of an unheard press did not name its alert.

**Fix.** A cancel settles that first. The row has the alert's `id`, by which the log and the form tell a copy.

**Tests.** `a_press_whose_alert_is_cancelled_at_once_is_told_and_logged_once` and `the_next_holder_of_a_device_logs_no_second_press_for_a_standing_alert`, seen to fail. The tester's scripts pass.
