# A little damage hid the log, or ended it

Area: log. Status: fixed.

**Found by** the review of the operating system's edge.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One flipped bit in a header hid all 16 files | The first error ended the reading | A bad file or line is named, and the rest is printed. A line that passes its check needs no header |
| An unreadable newest file ended logging, in silence | Each line tried that file again, and dropped the error | The next file is started. Lines wait in memory, up to 4 MB, and a `log` event says so |
| A torn last line gave status 50 | It counted as damage | In the newest file it is what a crash leaves. It must be the start of a JSON value, so a flipped line end is still noticed |
| After a change of organisation `log` gave 50 for ever | A call could have papers of only one | The last organisation vouches, and holders of another's cards are marked `former` |
| With the queue full, card holders stayed `[guest]` | A card counted as written when it was offered | It counts once the queue has taken it. A call's end is offered again too |
| Deleting `log/` under a running peer ended logging | It wrote on into the unlinked file | A file with no links is spent |
| `--verify` of an empty file gave 3 | No line, so no complaint | With no header it is not a log |

**An option that was dropped.** Letting each organisation mark its own people `verified` is simpler. But a forger could
then add a card of their own making to a true export, whose verdict would still name the true organisation.

**Tests.** In `src/log/files/tests.rs` and `src/log/keeper/tests.rs`; `a_log_verifies_after_a_change_of_organisation…` and
`an_empty_file_fails_an_audit`. The test of cuts demanded that a torn line be noticed in any file. It now cuts at every
byte both the newest file and an older one, and demands it of the older.

**Cost.** A newest file that was cut short by something other than a crash is not noticed. A cut between lines never was.
