# A relay that had been stopped passed on old sound

Area: transport. Status: fixed.

**Found by** the check from outside.

**How it showed.** Listeners of the check from outside counted frames that were up to 7 s old.

**Cause.** On waking, a relay, a forwarder and a bridge each sent on all that their sockets held.

**Fix.** A driver that is over 500 ms later than its timer says that it reads a backlog, until a wake finds few datagrams. No sound of that is passed on.

| Other way | Why not |
| --- | --- |
| The kernel's date of arrival | Only Linux has it, and by the wall clock |
| Drop the backlog unread | It shows who is alive, and holds the views that were missed |
| Let listeners refuse a frame by its stamp | The burst would still fill the radio |

**Test.** `a_relay_that_was_stopped_passes_on_no_old_sound` in `traps`, which fails without the fix.

**Cost.** A fresh frame that comes while the backlog is read is not passed on either. A program that drives a `Peer` itself should call `set_backlog`.
