# `init` could not mend a card with a bad sector

Area: organisation. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** With EIO on `card`, the peer named no file, and `init` failed in the same way, even with `--replace`.

**Cause.** [The fix for unreadable files](unreadable-file.md) had missed the card, the identity and the organisation's register.

**Fix.** EIO counts as damage for all three.

**Test.** `init_mends_a_card_with_a_bad_sector`.

**Cost.** None.
