# The rules of a stay

Area: messages. Status: decided.

## The problem

A text is for [the stays that its author's view listed](who-had-a-seat.md). Testers (models) showed five ways in which that gave a text to a leaver, or kept it from a member, and the search two more. Nobody had said what must be true of a stay, so each place that made or compared one had its own idea.

## The rules

The first four are the reader's, in `membership/src/own_book/stays.rs`. The last two are the author's, in `notes/src/board/stays.rs`.

| Rule | What had broken it |
| --- | --- |
| The device says which stay it is in. If its seat names another it [has that mended](a-stay-changes-in-place.md), and meanwhile declines what is for that other | [Two stays](bugs/device-held-two-stays.md) |
| No stay goes on after a hang-up, recorded or taken back | A seat that was kept, and a regroup from a branch that was hung up |
| A disk asks only for the stay that its branch lists. A relative takes its word, so there it vouches only for the time since it came back | [An old disk](bugs/leaver-on-an-old-disk-read-a-text.md) |
| Nothing else ends one | A call that was opened beside an open request |
| Stays have no order. Only a hang-up, the text's own branch or the reader, present in another for 4 s, shows that one is over | [A relative's older list](bugs/reader-struck-for-an-unsaved-seat.md) |
| Only a reader who was present at the writing keeps its claim through a hang-up | [A frozen view](bugs/leaver-read-a-text-from-a-frozen-call.md) |

*Present* is what the heartbeats say: heard lately, in this branch, and not leaving. So a hang-up in the second or two before a text can still pass, if it is unrecorded. That reader was on the list of a call with a majority, which is what the manual promises.

## Options that lost

Only the first was built.

| Option | Why not |
| --- | --- |
| A disk alone proves no stay, so a restarted mover begins another | It closed the old disk's leak. But the mover then held two stays, and lost texts with no hang-up |
| No claim outlasts a hang-up | The simplest, and exact. But somebody who is out of reach for a moment, and then hangs up, would lose a text from a healthy call |
| Trust a majority's answer only if it comes quickly | A view that has just thawed answers quickly too, and seats the leaver for two more seconds |
| The seat wins, when it and the device differ | It needs no new view. But a hang-up is held for two hours in a frozen call, and taking it back would hand over every text of that time |
| No stay outlasts a restart and a move | Every blackout with one member missing would leave its texts to be sent again. |
| Witnesses answer the author, and a resumed stay names the one before it | It would also deliver once the old branch is met again. It needs a new word, and a second kind of equality in every book |
| Take a strike back if the stay turns up | Later texts have not waited for that one by then |

## The model

`muster_model::stays` runs the shipped `OwnStay` through every order of hang-ups, records, drops, moves between two branches, and restarts on intact and old disks. The author looks at a list at any time, and writes at any later one. It excuses a leak only if the disk's own branch had not recorded the hang-up. With one fault of two kinds and two of the third it finds no breach, and six weakened rules each break it.

It leaves out presence and the author's two rules, which only the simulator's tests cover.

**It found one fault that no test had.** A disk that was saved while a stay was only *wanted* asked for that stay by name, and so revived it in the very branch that had recorded its hang-up. Such a stay is now renewed as it is read.

## Wrong guesses

- **Any status would do as a witness.** The sender in the dead spot was its own hub, and passed on what the others had said before the cut. The leaver took that for three witnesses. It had to be heard first-hand.
- **A new stay for a restarted mover costs only a resend.** The directed tests, the model and 650 seeds agreed. One scenario's 200 seeds did not: the model has one branch at a time, and a mover has several.
- **A leader can give itself a new seat.** It cannot, and the request waited for ever. It then made way, as for a twin, which [cost more](a-stay-changes-in-place.md) than we thought.
- **The last member is like any other.** Its hang-up ends the call within a moment or was none, and a test rightly demands that it keeps its seat.

## What no design can do

A hang-up that only its own disk knew of, or only a relative, leaves no trace in the sender's branch once that disk is rolled back. It then looks exactly like a crash, after which the text is owed.

## The checker

It saw a hang-up only if the text's branch had recorded it 3 s before, and excused any leaver with an old, empty or full disk. It now takes the hang-up from the leaver's own record. It still excuses an unrecorded hang-up in the 3 s before, and an old or full disk.
Chance seldom lines up a cut, a hang-up, a text and a return, so the seeds from 95,000,000,000,000 begin with one. With stays switched off, 24 of 90 of those raise an alarm of `secrecy`.
