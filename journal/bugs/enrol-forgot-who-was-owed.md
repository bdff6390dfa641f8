# `enrol` left out people who needed a new card

Area: organisation. Status: fixed.

**Found by** the third tester of the operator's tools.

**How it showed.** With the old folder deleted, it did not name somebody who had lost or regained a channel. After a run that
failed, the next named nobody.

**Cause.** The register has every channel that a device ever had, and is saved before the cards are written.

**Fix.** A list beside it has the card that each callsign was last given. Whoever is owed one is marked there first, and stays so
until a run ends well.

**Test.** `a_lost_or_regained_channel_is_a_change_…` and `who_is_owed_a_card_is_still_named_…`.

**Cost.** One more file. It is in no backup, so the first run after a restore or an upgrade knows only what the register does.
