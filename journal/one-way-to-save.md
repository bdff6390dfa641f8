# One way to save, answer and stop

Area: storage. Status: decided.

**The problem.** Commands waited for the disk in four ways: a list of notes' waiters, one of orders', one of "deciders", and two receipts from the disk's thread.
A stop flushed the notes and the calls' records, and nothing else. Each new kind of saved thing had to remember all of that, and orders, watches and deeds each forgot a part.
[Six bugs](bugs/shown-and-not-saved.md) came of it.

| Option | Verdict |
| --- | --- |
| One barrier for everything: a command waits until the whole peer is clean | The simplest. But a busy call is never clean, and a failing file of orders would fail a vote that was saved. Not built |
| One sequence number for all writes, in the driver | The layers decide when they write, and each has one write under way. A number in the driver cannot say whether a change is in it yet. Not built |
| **The peer answers one question, `has_saved(Awaited)`, and the session has one list of replies** | Chosen. A new kind is a new variant, and the compiler asks for its answer |

`Peer::flush` is the same for a stop. A `Reply` that is dropped unanswered tells its command so, whatever its kind.

**A count is shown only once it is saved.** Flushing at a stop mends Ctrl-C, and not a kill. So the session makes a count, has the shelf written, and shows it when that edition is on disk.
The first plan was to poll "is the shelf clean?". That starves while 6,000 answers come in, since the shelf changes during every write. Hence the editions.

**Cost.** While answers arrive, the sender writes its orders twice a second, where it did once in 5 s, and a count comes one sync later. On a disk that hangs it comes 5 s later. That was not timed.

**Left as it is.** A No to *Let in?* is still forgotten at a restart, and is asked again.
