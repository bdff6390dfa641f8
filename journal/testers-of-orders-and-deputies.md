# What a tester found in orders, deputies and the board

Area: testing. Status: measured.

The tester was a model that had written none of the code. It used real processes, each in a network namespace, through the commands and their JSON, on developers' builds from along the way.
The machine was overloaded, so it judged answers and not times. **It did not use the page, a gateway, guests or the metrics, and heard no order's voice.**

## Finds

| Steps | What came of them | Now |
| --- | --- | --- |
| Raise an alert, be moved to another channel, and cancel it | It was called cancelled, and stood on in the old channel | **Open.** The cancel warns of it |
| Send a text in a dead spot, and be moved meanwhile | The old channel never got it, and only `status` said so | **Open.** The sender is told that it is unsent |
| CAP: an Alert, its Update, and a Cancel of the Alert | It was called cancelled, and the Update sounded on | Mended, by its author's word |
| One `acknowledge` while two orders wait | Both were answered, seen or not | The same |
| CAP with the scope `Restricted` | It went to everybody | The same |
| An order for a channel that a deputy has made | Refused. People who had been moved off still counted, so no count was complete | Mended, and tried again |
| `assign --off` for somebody who is on another channel | It said that they were taken off | It now says that they were not on it |
| Come back on a disk from before a move | The old channel refused at once, and the deeds came 13 s later | Mended, by its author's word. The old channel stays listed as `leaving` for 15 s or more |
| Run the whole suite of the page | Three tests failed every time. The walk-in's dialogs had the classes of a tile's name and of a ticket | Mended, and tried again |

## What held

- `orders_in_turmoil` on nine seeds: kills, pauses, splits, and old and empty disks of senders too.
- `deputies_in_turmoil` on five seeds. Its first runs raised alarms that were the story's own: its model put a kept channel's people back on their cards' channels, and the log's judge knew no hang-up that a deputy causes.
- Walk-ins: a namesake, a restart, a closing while away, and their deputy's revocation. A deputy's old disk got its own revocation deed back.
- Orders that are empty, too long or full of escape codes, a cut WAV file, a CAP message sent twice, and a revoked sender.
- The board, through alerts, a kill, splits, a restart, a move and a revoked watcher.

## The design of deputies, by reading

Before it was built, the tester listed eleven ways to break it. By its author's word six were cured. Among them: junk with low hashes could push out honest deeds, a second *off* had the same hash as the first, and nobody could tell a moved device of its move.
One stays by choice: when the office revokes a deputy, the devices which that had revoked are let back in until somebody revokes them again.
