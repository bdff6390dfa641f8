# The terminal went on showing a cancelled ticket

Area: screens. Status: fixed.

**Found by** the tester of the clients, as a lead.

**How it showed.** After `invite --cancel`, the screen still offered the old ticket.

**Cause.** It fetched a ticket once for each call. The page already watched for a change.

**Fix.** When a call's tickets change, the sheet closes, and somebody who is alone is shown the new one.

**Tests.** `a_ticket_leaves_the_screen_when_it_is_cancelled`.

**Cost.** None.
