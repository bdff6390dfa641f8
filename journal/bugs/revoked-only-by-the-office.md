# Most places knew only the office's revocations

Area: organisation. Status: fixed.

**Found by** testers (models), with real processes.

**How it showed.** After a deputy had revoked a tablet:

| Where | What it said |
| --- | --- |
| A text or alert of its | Its name and callsign, with no mark |
| The list of a call of two | `guest`, with no warning |
| Its team, and the board | Lost, and missing |
| `init` with its card | It gave up the working card, and exited with 0 |
| `doctor` on it | Nothing |
| The log | `verified` |
| A ring to it | To check the name |

Nearby were five more. A text lost its mark at a restart, whoever had revoked its author. A tablet that had been shown its notice could send an order once its call had ended.
`muster notice` left the secrets of a stopped device. `doctor` passed a card that could not be read. And `revoke` refused an id with a letter in it, which it had put in upper case.

On the page, a revoked device in a call of two had a green *On the air*, and a tile called a revoked last speaker `unchecked`.

**Cause.** Each composed its own answer. The mark was kept only for those whom this run had seen seated, and the notice that was shown only by the call.

**Fix.** All [ask one function](../out-is-out.md). The log has a line `out`, which holds until the next. A first version ended it with that device's next card, which comes a moment after its join, so a tester found a reinstated device joining as `revoked`. The mark is worked out for the authors of all held notes.

**Tests.** Those in `tests/commands/organisation/out.rs`, which found the order, and `the_doctor_fails_a_device_whose_card_is_damaged` with its neighbour.

**Cost.** Each review looks up the authors of the held notes. The `notice` of an `overheard` event is empty if there is none.
