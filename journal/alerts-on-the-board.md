# The board keeps alerts as facts, and they go first

Area: messages. Status: decided.

## The problem

Testers (models) found four ways in which [the board](the-board.md) lost an alert, and one in which it kept a cancelled one. All had one cause: an alert was a line in a summary, and a row was made anew from whichever summaries seemed current. And over a round trip of 600 ms the board stopped at 345 teams, and then showed no alert at all.

## The rule

An alert has its note's id. The watcher adds each that it hears of to a saved list, and takes it off only for word that this id is over, or because its own person clears it. A summary that leaves an alert out says nothing about it. The ids that have left are remembered, so a poster who is behind brings none back.

A device's *bulletin* for a channel has the alerts that stand, the latest twelve ends, and a summary if it sums that call up. An author posts its own alerts and ends too, and its cancels even after it has left the channel, where there may be no gatherer any more. Alerts that do not fit in one bulletin take turns. A member's Clear no longer changes the board.

Options that were weighed, and not built:

| Option | Why not |
| --- | --- |
| Keep the last summary that had an alert | Nothing would say which later summary ends it. That is the bug of the cancelled alert |
| One post for each alert, and for each end | Nothing confirms a post from end to end. An end would need beats for ever, or be lost while the watcher is away |
| One fact for each author, which any later cancel ends | It needs an order of events across restarts and calls, which nobody has |
| Keep the list with the watch, among the orders | It changes a saved layout, and a new card would delete the list |

## The way there

One letter of 950 bytes was on its way at a time, which is 13 kbit/s at 600 ms. Posts now also use the window of enclosures that [the answers to orders](orders.md) have, at the same pace of 88 kbit/s. In each datagram the urgent posts go first, then one other summary, so that beats cannot starve the news, and then the beats. A post that is on its way is not sent again, so a later one cannot overtake it.

Two exchanges on a simulated link of 300 to 320 ms each way, with 1% loss and 1,500 posts of 216 bytes. Three seeds of 150 s, with a new alert every 7 s:

| Link | Full after, s | Slowest alert, s | Stalest row once full, s | Longest wait in the queue, ms |
| --- | --- | --- | --- | --- |
| 1 Mbit/s | 93, 84, 91 | 0.9, 0.4, 1.1 | 5.0, 4.8, 4.6 | 1 |
| 32 kbit/s | never | 2.1, 2.4, 2.9 | | 164, 234, 229 |

Each part by itself, at 1 Mbit/s and on the first seed: with no enclosures the board never fills, and the slowest alert takes 1.3 s. With no urgency it fills as above, and the slowest alert takes 65 s. At 32 kbit/s with no urgency, the first had not come after 145 s.

With real processes at 600 ms, on a busy machine, one run each: 800 teams of two filled the board, and three alerts of three showed. 1,500 filled it in 69 s, and three alerts then showed within 0.7 s.

## The cost, and what is left

- An alert whose sender never comes back stays red until somebody clears it, on each watcher's board.
- So does one whose end misses the watcher: its author and its call must both be gone, or twelve later ends must have come while the watcher was away.
- An alert that a watcher has never had, because it was out of reach until nobody was left on that channel, does not reach it later. Its holders no longer know that its call was a channel's, and a private call's alert is not for the board. That is by reading.
- Whoever passes a post on can see that it tells of an alert.
- The window narrows when an answer is 50 ms later than the quickest. On a link with more jitter than that a big board will not fill, though alerts still go first. That is by reading.
- A row's other figures are still from one part of the team, and are not saved.
