# An order's count is complete with its sender alone, or never with a recorder

Area: messages. Status: open.

**Found by** a tester (a model), with real processes, on `c31a6682`, too late for a fix. The causes are by reading.

- A post on MED orders MED to evacuate, while its two teammates are out of range, and then moves both. The count says "All have acknowledged it: 1 in 1 team" until they return. `count.rs` keeps a team's former members only if nobody belongs there any more, and the sender still does. This is a wrong answer.
- A named team that has only a recorder reads "not heard from", though it has the order. That is new with the mend for moved teams.
- The board keeps the callsign of an alert's sender who has since been revoked.

No test shows these yet.
