# Signers who merged back never beat again

Area: membership. Status: fixed.

**Found by** the fault search.

**How it showed.** Two old disks closed a past list, and merged back into the live call within 3 s. In a quiet call they then thought
themselves cut off, could not expel or cancel, and never stood for leader.

**Cause.** The retired call was taken up again with its note that everybody had signed, which turns off the hub.

**Fix.** The note names the view that it closed, and lapses two views later, as the signature does. An heir that has been in a roll is
dropped then too, since its incarnation may have a seat somewhere.

**Tests.** `signers_who_merge_back_at_once_keep_in_touch_like_any_member` in `traps`, and `closed_for_good` in `found`. There is no cost.
