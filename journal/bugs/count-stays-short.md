# An order that all have acknowledged is never complete

Area: messages. Status: open.

**Found by** a tester (a model), with real processes, in 3 runs of 3. The third is from a developer's reading. Each errs on the safe side.

| Steps | Cause |
| --- | --- |
| Move somebody in the roster, and enrol. Later enrol a dispatcher from a roster that lacks their row | Its card then counts them from the register, which keeps every channel that they ever had (`src/org/enrol.rs`) |
| A walk-in is offered a card, and never agrees | The deeds are signed once the device has answered, before its person has (`change_plan`). They stay in the plan until they are vouched for again, are revoked or the period ends |
| Give an order to a division, and close the period | It stays `answered` |

**Test.** `a_card_from_a_partial_roster_waits_for_nobody_on_a_former_channel` in `tests/commands/open/answers.rs` is expected to fail. The others have none.
