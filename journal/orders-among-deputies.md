# The search plays orders among deputies

Area: testing. Status: decided.

## The problem

Testers (models) found [false counts](bugs/complete-with-somebody-missing.md) and [orders that came back](bugs/ended-order-came-back.md) in an afternoon, which no seed of the search had.
It gave orders straight to the peer, a few in a run, and no seed had both orders and deputies.

## What was chosen

`muster lab search --deputies` gives orders on the seeds from 7,000,000,000,000,000. Other seeds play as they did.
The other way was to teach scenarios about deputies. The shift already had the plan's rules written a second time, which is what a judge of counts needs.

- Three deputies give, replace and cancel orders through their sessions, at times sixty in a row while others are cut off.
- A deputy is handed a new list, as the office would make it from that deputy's plan, while everybody else keeps an old card. One list in four has somebody who is never on.
- In every tick, what `muster order` would print is judged. Nobody is named who has not acknowledged, and no team is complete without a person who has belonged there for the last 1.2 s.
- No order that has ended stands again at a device in that life. After the heal, those who share a channel hold the same orders, and each sender has their answers.

## Figures

| | |
| --- | --- |
| Fresh seeds | 300, and none failed. That was before a tester found that a team which was moved away read as complete, which this judge allows |
| A count that ignores the plan (`--sabotage CountWithoutThePlan`) | Caught in 3 of 30 seeds |
| A seed | About 2 s of processor time |

## Left

- No sabotage shows that the judge of lost and returning orders can fail. The tests in `crates/orders` were seen to, with each fault put back by hand.
- Orders of a sender who was ever out, and their ends, are not judged after the heal. Nobody's own card changes, and nobody is switched off for long: they are only cut off.
