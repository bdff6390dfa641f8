# Over a satellite, a big board stopped filling and showed no alert

Area: messages. Status: fixed.

**Found by** a tester (a model).

**How it showed.** With a round trip of 600 ms the board stopped at about 345 teams. A team that then raised an alert read `silent` or `unheard`.

**Cause.** One letter of 950 bytes was on its way at a time. Beats went first, and those of 345 teams filled it. By reading, a watcher also refused every new poster once it had had 8,192, since only holders on the way forgot any.

**Fix.** [Posts go beside the letter too, and alerts first.](../alerts-on-the-board.md#the-way-there) A full watcher forgets its stalest post.

**Tests.** `a_board_of_1500_fills_over_a_round_trip_of_600_ms_and_an_alert_overtakes_that`, `an_alert_crosses_a_link_that_is_too_thin_for_the_beats` and `a_watcher_who_has_had_many_posters_still_takes_a_new_one`.

**Cost.** One byte for each summary, which shows whoever passes it on that it tells of an alert.
