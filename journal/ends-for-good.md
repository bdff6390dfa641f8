# An order's end is for good, and takes no room

Area: messages. Status: decided.

## The problem

Testers (models) showed four faults of one kind on 0.8.0. [Their entry](bugs/ended-order-came-back.md) has how.
An end was a list of at most 96 ids, copied from paper to paper. A device remembered 4,096 ids, and passed on 256 papers, among which
were each sender's last cancel and every watch that had ever begun. Each of those limits dropped meaning, and copying the list
put one card's word into another's mouth.

## The options

Only the last was built, so the others have estimates and no measurements.

| Option | Why not |
| --- | --- |
| Longer lists | They move the fault. 10,000 ids are 80 kB in every cancel |
| Keep every cancel, and give it only to whoever offers the order | About 3 MB for 10,000, in a file that each write replaces. And a newcomer has none, so whoever slept alarms them |
| One counter for each sender, kept on disk: "all up to 812 are over, but 809" | An old disk gives a new order a number that is over, and that evacuation is lost in silence. And the sender's line would repeat what other cards had ended, revoked ones too |
| A replacement is its own end, and is passed on after it is over | Whoever fetches it before its cancel is alarmed by it |
| **Numbers within a run, and one growing cancel for each signer** | Chosen |

## What was chosen

- **An order has a run and a number.** The run is drawn in each life of its sender, so no disk, old or empty, can give a number twice.
- **A cancel names stretches of numbers,** and takes over its own signer's earlier cancels. It never repeats another's. So it does not matter whether a card is revoked before or after
  somebody cancels its false order: the true order stands for whoever never had the false one.
- **A list that passes 256 bytes is left beside the new one.** That takes about twenty lives that ended orders, or two cards that cancel one sender's orders by turns.
  So the cost grows with those, at one paper for twenty, and not with the orders. No limit refuses or forgets one.
- **A replacement carries the signature of a bare cancel** that says the same, for 64 bytes. That goes on alone once the replacement is over.
- **An order from another system also has a name made from its source,** so that a Cancel can end a message that two posts sent, or that has yet to come.
- **Neighbours compare eight bytes** that stand for all their cancels, and list them only if those differ. What a neighbour has been told is one number.
- **A watch lives by its route.** It is fetched only from somebody who has a way to its sender, and is let go of after a minute with none. So `board --stop` needs no paper.
- **An order names those that stood when it was given,** and takes its place after them. It waits a second at most for one that is being fetched.
  A counter was the first idea, but an empty disk would have put its new order first.

## Figures

| | 0.8.0 | Now |
| --- | --- | --- |
| Ends that reach whoever slept through them | About 48 cancels, or 96 replacements | 10,000, in papers of under 400 bytes: one cancel and one replacement |
| 600 orders, cancelled by two cards in turn, through 60 restarts | | Under 20 papers |
| 1,000 senders with ten orders each, all of whom have watched | No order arrives after 256 | A new order is shown within 1 s, and a newcomer has it within 1.5 s and every cancel within 20 s |

Those are the bounds of the tests in `crates/orders`, on simulated links of 5 to 25 ms with 1% loss.

`scenarios/orders/five_hundred.toml`, simulated on seed 1, against 0.8.0: the last screen after 329 ms (390), the slowest acknowledgement counted after 855 ms (784), and 56,941 packets a second (56,895).
Of 300 fresh seeds of the search with orders, none broke a rule about them. Four broke another promise, as four did on 0.8.0.

## Wrong guesses

- Comparing the eight bytes seemed enough for both ends to fall silent. One end could see that they agreed and say nothing more, so a cancel's signer never learnt that it had left the device.
- Holding an order back from the screen seemed enough to keep their order. A holder that had the first and the sixth passed the sixth on, to somebody who had not heard of the rest.
- A cancel that 0.8.0 had saved was taken to have left the device, so a new card could delete it unasked. A tester (a model) found that. It now counts as unsent until a neighbour has it.

## Left

- What 0.8.0 had already dropped from its lists is known only to those who saw it end. They refuse it, and cannot tell a sleeper.
- Whoever slept through replacements by two different cards sees the first order as cancelled, and then gets the last.
- An order that only a revoked card has ended stays over where that was known, and stands elsewhere until somebody cancels it by its id.
