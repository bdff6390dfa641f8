# Real CAP messages were refused, garbled or cut

Area: messages. Status: fixed.

**Found by** testers (models), one of whom read 59 public samples.

**How it showed.** An Update with no Alert was refused, and 23 of the samples are Updates. A Cancel ended nothing if it named two orders, or one that two posts had passed on,
or wrote the time in another zone. One that came first was forgotten. Of "ended here" and "in effect there", only the first `info` stood. ISO-8859-1 lost its accents.
A drill cancelled a real order, and left by `--cap` as `Actual`. So did a revoked sender's order. Seven samples were too long, and could not be sent at all.

**Cause.** A reference was treated as an id that a person types, which must fit just one order that is held. The reader was written from one tidy sample.

**Fix.** A message ends all that it names, and withdraws those sources for good, on every device. Sources are compared by their instant. A drill's sources have a prefix, so they are never a real message's.
All blocks in the first language count, but for the expired. Typed words can take the place of a long message's. `--cap` names the whole chain, and refuses a revoked sender's order.

| Other choice | Why not |
| --- | --- |
| A source is its sender and identifier alone, as CAP says | A sender who uses an identifier again would have the new warning refused. That looser match is used only for held orders, when no time fits |
| Cut a long message, or drop its description | The place or the action may be in what is cut |
| Show two posts' copies as one | Each post counts its own answers, and one count would never complete |

**Tests.** `tests/commands/orders/cap.rs`, `src/order/cap/tests.rs`. The older test of `--cap` now expects a Cancel to name both earlier messages.

**Cost.** Expiry goes by the sender's clock, and the refusal says what that reads. An order does not end when its message expires later. Two posts that are apart still give an Alert twice.
An Update that names only the first Alert stands beside an earlier Update, since each may be about another area.
