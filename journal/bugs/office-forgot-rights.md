# The office forgot who has rights, who is owed a card, and its own channels

Area: organisation. Status: fixed.

**Found by** testers (models) who ran the office by the manual.

**How it showed.** A restored office wrote over a deputy's card in its folder, and did not list it as still working. Release 0.7.0 erased the list of rights, and so did one wrong letter in a backup.
With the folder deleted, `enrol` did not name a deputy whose roster had changed. `backup` onto a newer stick replaced the office's declared channels.

**Cause.** The first four each knew a card by a part of it: the credential alone, or all but the kit. The last merged two lists by how often each had been replaced, which says nothing across two offices.

**Fix.** The rights of the folder's cards are recorded, and a card with rights is known by its whole text. A register with rights ends in a line that old releases take for a later version.
A `format` file was the other choice, but it would not guard a backup, and would lock a running older peer out of the same home. A paper whose label is damaged refuses the backup.
`backup` keeps the office's own list, if it ever declared one, and makes it the later. A tie still gives both lists: the first form of this fix broke that, and an older test caught it.

**Tests.** `a_restored_office_learns_of_rights_from_the_cards_in_its_folder`, `a_register_with_rights_is_of_a_version_that_no_release_without_them_takes`,
`a_deputy_is_owed_a_card_when_its_roster_changes_though_the_folder_is_gone`, `a_backup_leaves_the_declared_channels_as_they_are`, `a_backup_with_any_bit_flipped_is_refused_or_whole`.

**Cost.** Release 0.8.0 refuses such a register too. An office that has only an old backup, and no folder, still cannot know of later rights.
