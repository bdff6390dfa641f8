# The cancel of an alert does not follow a move

Area: messages. Status: partly fixed.

**Found by** a tester (a model), before 0.8.0. Once a deputy had moved an alert's sender, or one of its readers, the cancel had no call to travel in. The alert stood on.

**Fix.** A cancel proves itself, and tells nothing to somebody who lacks its alert. So its author also sends it the way that deeds go, for those readers whom its own call does not seat.
Devices that keep deeds for others pass it to each other and to those readers, and store nothing. The author repeats it, at last once a minute. A cancel by a device that is out counts for nothing.

**Tests.** `the_cancel_of_an_alert_reaches_the_channel_that_its_sender_was_moved_off` has lost its mark. `the_cancel_of_an_alert_reaches_a_reader_who_was_moved_and_is_out_of_reach_for_a_while` is new.

**Cost.** One datagram a minute to each keeper, for as long as a reader is not known to have the cancel.

**What stays.**

- No receipt comes back, so the sender is still told that the old channel may not hear, and its count stays short.
- **An unsent text still stays behind,** and its author is told. It cannot go this way: a carrier could read it. It would have to be sealed for each reader's device, which has no key for that outside a call,
  or go in a session with a reader, which a carrier does not relay. A reader would also have to take it on its author's word that it was written before the move. None of that was built.
