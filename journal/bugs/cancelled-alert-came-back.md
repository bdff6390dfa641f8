# A cancelled alert came back, and stood for good

Area: messages. Status: fixed.

**Found by.** Testers (models), and the fault search in seeds 7730000002312 and 7730000015937.

**How it showed.** A sender on an old disk raised its cancelled alert at a newcomer, and could not cancel it. A member with an empty disk was given an alert without its cancel. Somebody who was away through 17 urgent presses kept the first.

**Cause.** A cancel went only to the readers that it named, once. Nothing tied it to who really showed the alert.

**Fix.** Each copy and each receipt says whether the alert stands at its sender. Whoever knows that it is over owes that sender the signed note that ended it, the author included. An earlier try had the author sign a second cancel, which does nothing once the author has gone.

The first seed still failed then. An old disk held a cancelled alert beside a newer one, whose standing kept the first's end from being told. So an alert now ends all of its author's last 16.

**Test.** `an_old_disk_leaves_no_cancelled_alert_standing_at_one_who_never_had_the_cancel`, `nobody_passes_on_a_cancelled_alert_without_its_cancel` and `a_cancel_reaches_whoever_had_the_alert_at_second_hand_and_no_newcomer_is_alarmed`, in crates/lab/tests/traps/notes/lost.rs.

**Cost.** Two bytes on each copy and receipt. An old disk's alert can still sound at a newcomer for a round trip or two.
