# A cancelled alert alarmed the next shift

Area: messages. Status: fixed.

**Found by** two testers (models), with real processes.

**How it showed.** A holder was in a dead spot for the cancel. The shift changed, with an overlap. The holder came back and passed the alert to everybody as standing.
Its own sender, after End shift and a new start, was shown it as hers.

**Cause.** Only a cancel's named readers kept it, and End shift deleted it.

**Fix.** An author also signs the bare id of what it ends. Members save those facts and hand them to whoever comes, and End shift keeps them.
A newcomer who is given such an alert shows nothing, and tells the giver. A holder with no reader in touch asks the longest seated member before it alarms the rest.

The first try signed only the 16 raisings that a cancel names. A tester raised one 17 times, so now all that the author holds are signed.

**Rejected, untried.** Handing on the cancel itself costs 32 bytes for each reader who has gone. Unsigned ids are a ninth of the size, but an expelled device could end a real alert through a companion who had not heard of its bar.
Letting an alert lapse with age, or with a holder's Clear, would silence somebody who is lost.

**What cannot be mended.** If nobody in reach has been told of the cancel, at any remove, the holder sees exactly what it would if the sender were lost and still needed help. It passes the alert on.
One tester's story begins so, and that half of it still alarms.

**Tests.** `a_returner_alarms_no_new_shift_with_a_cancelled_alert`, `a_cancel_among_many_outlives_two_shifts_and_their_restarts` and `a_cancel_outlives_the_shift_of_its_sender`.

**Cost.** About 80 bytes on each cancel. Once a call has had one, a change of its list costs a few small envelopes, and a newcomer gets 80 bytes for each fact, at 32 kbit/s.
A device keeps the newest 1,000. The wire and the file of notes changed, and cancels from before the upgrade are not handed on.

Two more ways to miss a holder are in [cancel-missed-lost-and-ended](cancel-missed-lost-and-ended.md).
