# A cancelled order came back, and old watches kept out every new one

Area: messages. Status: fixed.

**Found by** testers (models), with real processes.

**How it showed.**

- A tablet was off through a cancel and 50 later ones, or 100 replacements. It kept the order, gave it to newcomers, and the sender could not cancel it again.
- Once 256 cards had ever opened the board, no device took another order.
- Cancelling a lost tablet's false replacement also ended the true order, in the dispatcher's name, for people who never had the false one.
- By reading, a newcomer who was offered over 128 papers never fetched the rest.

**Cause.** Each paper copied a list of 96 ids from those that it ended, whoever had signed them. Watches and cancels were never retired, and shared 256 places with orders.

**Fix.** [Orders are numbered, each signer has one cancel that grows, and a watch lives by its route.](../ends-for-good.md) The shelf has no limit of its own, and fetches wait their turn.

**Test.** `crates/orders/src/shelf/tests.rs`, and `a_thousand_senders_and_watchers_take_no_room_and_a_sleeper_learns_of_every_end`. `they_open_as_they_were_and_their_ends_hold` opens what 0.8.0 saved.

**Cost.** An order is 22 bytes longer, and 8 more for each that stands. A replacement is 64 more, and each letter 8. The file of orders is of version 2.
