# One signed, acknowledged message

Area: messages. Status: decided.

## The problem

An urgent press in a dead spot of 5 s reached nobody, ever, and an address had to be spoken. What is said while somebody has no seat must
still not reach them by itself, so storing and forwarding voice was out.

## The shape

Alerts, texts, roll calls, positions and word of missed talk are one *note*. These choices were not measured against their alternatives.

| Choice | What it buys | What it costs |
| --- | --- | --- |
| The author signs the list of readers | Any reader can pass a text on after the author's death, and to nobody else | A bit for each seated reader, and 32 bytes for each who has gone |
| Sealed afresh under the sender's newest view | No key outlives its view | A newcomer has that key too, so a waiting text needs [a salt](the-pace-of-notes.md#a-text-that-a-join-overtakes) |
| Only the author repeats an alert to newcomers | The rule for voice holds for alerts | Whoever joins after the author has gone is not shown it |
| The id is a hash, and order is by naming the last text | An old disk reuses no number | A text waits if an earlier one is held by nobody |
| Each reader answers for the next, in a ring | A dead author costs each a copy or so, and not one for each reader | 1 to 6 s before it starts |
| A text is shown only once the disk has answered | A crash doubles none | A crash between the sync and the event leaves it on the screen, but not in the events or the log |

With nothing owed, nothing is sent and no random number is drawn.

## What the simulator found

All of it had passed its tests with real processes before it was first played among faults. The checker's rules are in `crates/lab/src/check/notes*`.

| Fault | How it showed | Mend |
| --- | --- | --- |
| An author with an old disk was told that its alert was over, when a later one stood. It then had nothing to cancel | Seed 121 of the first 283 | Nobody says *over* of an alert that has been replaced |
| A full disk's word that it had at last saved a text was lost, and the count stayed short | 1 of the next 2,371 seeds was traced to it, and 2 more looked alike | One such text is given again every 5 s, to draw a receipt |
| With its author's disk gone, a text stopped at a reader who had also lost it | 1 of those | A reader looks up to three places along the ring |
| An author had no address for a newcomer, whose voice came through others. It gave the alert for 16 s, and no packet left | 1 of 3,700 more | An unanswered note seeks a relay. The same seed then held |
| A sender who came back to a camp of 60 knew of few who were in touch. The rest overheard its multicast, and ignored it | The last had it after 366, 877 and 901 ms, on three seeds | A spread is taken by all who may read it: 122, 290 and 514 ms |
| Three in a row who had lost a text broke the ring, and the checker excused that | By reading | A reader looks past any number, and waits 200 ms more for each, up to 2 s. With the excuse gone, 1,743 seeds of up to 12 peers from 31,000,000,000 lost no note |
| A reader who caught up over five views kept only the newest key, and dropped an alert that was sealed under the one before. The next repeat came 860 ms later | A returner had it after 1,057 ms, on 1 seed of 24 of `radio/alerts` | Keys of the views between open envelopes too, and an alert's repeats slow down half as fast. The slowest of 16 other seeds took 412 ms. An earlier build's alert of 633 ms was not traced |

Seeds count from 10,000,000,000, and each number holds only for the build of its day. Four other alarms were the checker's, and `exceptions.md` now has their excuses.
The search of 3,700 seeds, of up to 30 peers and half with notes, raised no alarm of safety. One more alert came late, behind a jammed backhaul.
Of its 227 failures, nearly all of voice, 126 were on seeds with notes, which also run 12 s longer.

**A wrong guess:** the search prints only a seed's first violation, and by that the 3,700 had lost no note. The missing address stood behind a gap in voice, and showed only
when the 37 seeds that had notes and broke `progress` were played again. The slice in `tests/simulator.rs` reads every violation.

[The pace of notes](the-pace-of-notes.md) has what they cost voice.

## Through the commands

Real processes on loopback, four cores, a build with `opt-level = 1`, and no sound. Medians of one to five tries, in ms: until the command returns; until all show it.
The long text was timed to two readers.

| | 6 members | 6, holding 1,000 texts | 60 members |
| --- | --- | --- | --- |
| `alert` | 9; 8 | 10; 9 | 13; 30 |
| `acknowledge` | 7; 6 | 7; 5 | 7; 6 |
| `text`, short | 11; 10 | 15; 14 | 189; 28 |
| `text`, 1,000 emoji | 9; 8 | 14; 12 | 198; 21 |
| `roll-call` | 8; 7 | 8; 8 | 39; 39 |
| `status`, `log` | 6, 6 | 7, 19 | 7, 10 |

Among 60, `text` waits for the receipts, which take turns of 3 ms. With 1,000 texts the file had 459 KB, a restart took 27 ms to a seat, and an idle peer used no more CPU.
[Performance](../bench/RESULTS.md#alerts-and-texts) has replay and the page.
