# A closing leaves people on no channel

Area: organisation. Status: fixed.

**Found by** three testers (models), with real processes.

**How it showed.**

| It took | Then |
| --- | --- |
| `--keep MED`, with somebody lent from MED | They were nowhere, for good |
| A loan to SAR that had ended, and later a card for SAR | The card was of no use |
| The office revokes the deputy who closed | All whom it had put back were thrown off |
| A closing, and a move, on two sides of a split, in either order | Nowhere, after the heal |
| A sheet of 6,000, and a carrier | Three quarters were nowhere after 45 s |
| The closing passes through a call | The way back did not |
| A peer that was started with `join` | It ended with 18, between the closing and its way back |
| A third period of 6,000 | It could not be closed: each person put back had cost a move |

**Cause.** An *off* bound for ever, and its *on* lapsed. Only one more deed for each person, signed with the closing, put them back.

**Fix.** [Moves end with their period](../what-a-period-did.md), and the closing is one deed.

**Tests.** The model in `crates/org/tests/periods.rs`, `periods` in the lab's `channels`, and `organisation::periods` among the commands, which also opens a plan that 0.8.0 wrote.
The search with deputies now ends with a closing, after which all must be on their cards' channels.

**Cost.** An *off* that is meant to outlast a period needs `--keep`.
