# An alert, and word of an unsent text, went with the screen

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** When a peer ended with its call, the terminal was left empty, though an alert stood. A hang-up with a text that nobody had said so in one frame of the terminal, and not at all on the page.

**Cause.** Screens look at the peer ten times a second, and the last scene had only the ending. Plain lines are dropped while the terminal's screen is up.

**Fix.** The session hands over one last glance as it ends. The standing alerts, the waiting orders and what is unsent are taken from that. The page keeps them as notices, and the terminal prints them after it has left its screen, from a thread that cannot hold up the exit.

**Tests.** `an_alert_and_an_unsent_text_stay_in_sight_after_the_screen_has_gone`, and *a hang-up that ends the peer says that an alert stands, and that a text has not left*.
