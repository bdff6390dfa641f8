# A restored office let a revoked device in

Area: organisation. Status: partly fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A post restored a backup with one revocation, seated that device as verified, and gave it a text.

**Cause.** Only `revoke` gave a notice to the home's own device.

**Fix.** `restore`, `backup`, `enrol`, `revoke` and `init` give it all that the register has.

**Tests.** `an_office_s_own_device_heeds_the_revocations_of_a_backup`. Its run without the fix failed for a slip in the test, and so showed nothing. The tester's script failed before, and passes.

**Not mended: an old backup can remake a revoked card.** A backup from before a revocation is, byte for byte, that of an organisation which has revoked nobody, where `enrol` must make the same cards again. The card stays revoked for all who hold the notice.

What could be mended was:

- **A replacement in the folder was overwritten** by the revoked card, if `revoked.notices` was gone. A card proves that its holder's earlier ones are revoked, and the key signs those notices again: `an_old_backup_puts_no_revoked_card_in_the_place_of_its_replacement`.
- **Nothing was said, and there was no way to catch up.** `enrol` now counts the cards that rest on a backup, and `restore` takes what any member's `muster notice` prints: `an_old_backup_says_what_it_cannot_know_and_catches_up_from_a_member`.

Both tests fail on 0.7.0. Two ways to end it were weighed. To refuse until the office has caught up stops every recovery, and an office that has revoked nobody has nothing to show but its word.
To give a restored office fresh keys leaves two good cards for each person. A remade card lets nobody new in: it is refused wherever the notice is.

**A second developer (a model) agrees that no fix exists.** The harm is to the owner of the lost device, who is given a card that members refuse as revoked, and has to go back to the office. The thief gains nothing: they have that key already, and no notice is ever taken back.
Fresh keys would do more harm. Everybody's earlier card would stay good, unknown to a backup from before it was made, so a later `revoke` of the callsign would end the wrong card and exit with 0. The manual states the limit.

A tester (a model) pasted a member's notices below a backup, and `restore` dropped them with no word. It now takes the notices of any file: `notices_that_are_pasted_below_a_backup_are_taken_with_it`.

## Later: the start waited for the office's commands

A tester (a model) left `org enrol` standing in a pager, and `muster up` on that home never started. Reading the register at each start took the lock of the office's commands.
The register is only ever replaced whole, so it is now read without the lock. `an_office_s_own_device_starts_while_a_command_has_the_register_open` holds that lock. The tester's script was seen to fail, and this test was not run without the fix.

The same tester found that `restore` calls a backup damaged if its key's line is pasted once more. That is [mended](office-misled.md).
