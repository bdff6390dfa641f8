# The board lost alerts, and kept a cancelled one

Area: messages. Status: fixed.

**Found by** a tester (a model).

**How it showed.** A row stopped being red when its sender's device died apart from the team, when it shut down, when the team was moved, and when the watcher restarted. One that was cancelled after its sender's restart stayed red for 15 minutes.

**Cause.** An alert was a line in a summary, with no id. So it lasted as long as the row happened to be made from that summary.

**Fix.** [The watcher keeps each alert as a fact of its own.](../alerts-on-the-board.md)

**Tests.** `an_alert_outlasts_its_sender_and_the_watcher_s_restart_until_it_is_cleared`, `a_cancel_reaches_the_board_after_its_sender_has_left_the_channel`, and those beside `alerts.rs` and `bulletin.rs`.

**Cost.** An alert whose sender never comes back must be cleared by hand.
