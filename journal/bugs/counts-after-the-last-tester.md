# An order's count is complete with its sender alone, or never with a recorder

Area: messages. Status: partly fixed.

**Found by** a tester (a model), with real processes, on `c31a6682`, too late for a fix. The causes are by reading.

- A post on MED orders MED to evacuate, while its two teammates are out of range, and then moves both. The count says "All have acknowledged it: 1 in 1 team" until they return. `count.rs` keeps a team's former members only if nobody belongs there any more, and the sender still does. This is a wrong answer.
- A named team that has only a recorder reads "not heard from", though it has the order. That is new with the mend for moved teams.
- The board keeps the callsign of an alert's sender who has since been revoked.

**Fix, for the first two.** A named team counts as broken up once nobody belongs there but the sender, recorders and gateways, unless the sender belongs there and somebody else has acknowledged in its call. Its former members are then waited for. The first form lacked that exception, and broke `an_order_is_counted_by_the_plan`. The second took any former member's answer, and a tester (a model) completed a team with that of one who had left before the order: see `somebody_who_had_left_a_team_before_the_order_does_not_complete_it`. And a team is silent only if nothing at all has answered for it. The third took a revoked teammate's, as the next tester found: see `a_revoked_teammates_answer_does_not_complete_a_moved_team`.

Who belonged when the order was given is not kept. So where some of a team stay and answer, one who was moved off before getting the order is let off, as the manual says.

**Tests.** `a_sender_whose_teammates_are_moved_before_they_get_it_does_not_complete_its_team` and `a_named_team_that_has_only_a_recorder_is_complete_once_that_has_the_order`. Both failed without the fix.

**The third is open,** with no test. To take each poster's name afresh would not do: the alert's own sender posts it unmarked, so the name would go to and fro.
