# The log holds facts, each once

Area: log. Status: decided.

## The problem

Over thirty files of [bugs/](bugs) are about the log and the ICS 309. Views were already logged as what was signed, and had few of them. Texts and alerts were logged as rows, and had most.

- **A row was made in two ways:** from the report that the screens got, and from the saved notes after a crash. They named people differently, dated a cancel differently, and disagreed on which alerts had been cancelled.
- **A cancel had no identity.** One press of Cancel ends every raising, and word of it comes for each. The log guessed from the readers of each raising, and the form from the order of other logs' rows. A newcomer still had two rows in 6 of 6 runs.
- **No text could be verified,** though each comes signed.

## What was built

`facts.rs` makes every line of a note from the board. News only says which fact is fresh. The line bears the signed bytes, and an audit makes the line again from those by the same function, and compares.
A cancel signs the raising that stood, as `last`, so any two devices name it alike. The writer skips an id that it has, and a reader keeps the first line of each id. The board lets go of no note that the log has yet to sync, up to its own cap.

Gone are the path from reports, `covered_by`, the naming of authors in the session, and the form's own reading of `covers`.

**Less went than was hoped.** Logs of versions 1 to 4 must read as they did. So the form still joins rows with no id by their words, and still guesses at a cancel that has no `last`. A press is talk, which nobody signs, and is still tied to its alert by time.

| Option | Verdict |
| --- | --- |
| A line holds only the signed bytes | Not built. A note names each reader: 2.6 KB a line in a call of 60, and 22 KB in one of 512. The room for 40,000 kept texts would hold 6,000, or 750. And every later release would need each old layout just to print a text |
| **Plain fields, and the signed bytes beside them** | Chosen. Like spare views, they do not count towards a file. Among the kept they get only the room that texts leave |
| A mark on each saved note that it is logged, in place of the file `noted` | Not built. It costs a write of the notes for each text, and the log's last sync comes after the peer's last write. So each exit would bring some texts back into a folder that was deleted |
| Texts in every export | No: somebody who follows the old manual would hand over every text. It takes `--texts` |

## The other faults

| Fault | Cause | Fix |
| --- | --- | --- |
| An export can be cut, or a part replaced | Only a count vouched for it | A seal by the device's key. Its holder can still leave things out: it could as well have stopped logging, so no design can tell from one log |
| A gap is marked though nobody came or went | Of 7 gaps in twelve recorded rounds of 0.7.0, one was a jump over a single view that had changed no seat | The reader compares the seats on both sides, with the views that gave them, and the newest absentee |
| A leaver lacks the steps of its absence | It stayed for them only in a call of up to 12 | That limit is for all asking at once. A leaver asks alone, so only the links count |
| A power cut takes the last changes | The log is synced up to 3 s after the record | At the start it takes the steps that its newest file lacks from the record |
| A copy of a running log reads as cut | It takes the note of the end later than the file | The file's header has the length too |
| An old log's first file goes unseen | It passed for a turnover | No release turned over before 16 files |
| An alert is announced twice, or never, around a crash | It must not wait for a disk, so exactly once cannot be had | At least once. What was saved and not logged is announced at the start, and `again` marks whatever is older than the process |
| After an old disk, the form moved a right clock by 43 s. A tester (a model) found it, in 0.7.0 too | A view that seated the device counted as just made, though it had seated a forgotten life | Only this life's seat counts |
| Two calls of one name are one net | The form went by names | It goes by origins, and tags those that look alike |

Left as they are:

- **Talk in the last 5 s, and 2 s of a recording,** are confirmed to nobody, and a sync for each would put votes in a queue behind it.
- **The first changes of a call** that the log had not begun when the power went. Its absence cannot be told from a deleted folder, whose past must stay forgotten.
- **The oldest files, and texts beyond 16 MB,** go because a full disk takes a device's vote. The log says so.
- **An old release's last file,** if it was lost before the upgrade, left no trace of itself.
- **A leaver on a radio or a thin link** does not fetch its steps, since those would take the room of the others' voices. Nor does a device whose call moves first: nobody serves a call that is over. The log marks both.
  Two of the seven gaps were jumps over just one view. Never jumping so short would close those, but changes the timing of every return, and was not tried.

## Memory at a turnover

A soak's memory rose by 28 MB at its first turnover. That read all 16 files, and made every row of them, to learn what later expulsions need of the oldest. The allocator then kept the peak. It was a step and no leak.
Now each file that stays is cut down to its papers, its expulsions and the ends of its calls before the next is read.

On a real log of 65 MB, with 12,800 changes and 1,557 texts from calls of six to nine, both wrote the same kept lines. A peer with no log has 2.5 MB.

| | Heap 4 s after the turnover | Peak, with the program |
| --- | --- | --- |
| 0.7.0 | 42 MB | 62 MB |
| One file at a time | 18 MB | 38 MB |

Reserving each file's buffer at once gained nothing. The soak was not run again.

The file of kept rows is still read whole, so a log with 16 MB of texts has a higher step.

## Speed

Seconds on that log, with release builds, three runs each in turn, on two cores of a very busy machine. `log` and `log --verify` printed the same bytes. The form differs in the tags of two calls of one name.

| | 0.7.0 | Version 5 |
| --- | --- | --- |
| `log` | 0.84, 0.88, 0.92 | 0.92, 0.94, 0.96 |
| `log --json` | 0.51, 0.85, 0.99 | 0.94, 0.96, 1.07 |
| `log --verify` | 5.4, 5.6, 6.1 | 5.4, 5.6, 6.2 |
| `ics309 --csv` | 0.58, 0.95, 1.23 | 0.83, 0.93, 1.12 |

That build's check for gaps still hashed every absentee of every view. Taking only the newest brought the form from 1.9 to 1.6 s in the tests' build, and was not timed in a release build.
A log that version 5 wrote, of 20 MB with 3,636 views and 389 texts, takes 0.26 s to print and 1.5 s to verify. Its signature makes a text's line 840 bytes, where it was 320.

## Wrong guesses

- **Three of 50 honest alerts failed their audit.** `serde_json` reads a number only to within a bit unless it is told otherwise, and the position is signed. The first tests had no position.
- **I took the board's word for whether an alert was cancelled.** A recorded round then had an event and no row: a late raising had been replaced by one that was over before it came, and so was no news. The rule is now that an alert which is over, with none in its place, has a cancel.
- **A signature does not make a member.** Anybody can sign a text as Bob, and put it before the view that would have shown a namesake. An audit now tags every author whom the chain has not seated.
- **Skipping a line that the log has is not always harmless.** The reader knew the press of a home's next holder for a repeat because its alert stood twice. An existing test caught that, which I had not run before landing. The reader now goes by which run logged the alert.
- I first made all the proofs on the peer's thread at each recount: by arithmetic 20 MB for a crowd, in the way of audio. It now hands the writer the notes themselves.
