# `org revoke` guessed

Area: organisation. Status: fixed.

**Found by** the review of the operating system's edge.

A revocation cannot be undone, and it guessed in three ways.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A mistyped callsign of four digits revoked somebody else | It was tried as the start of an id. With 6,000 cards, about one in twelve fits | An id takes 8 digits, or `#` and 4. What stands before the `#` must fit too |
| After a restore it said "Already revoked", and the lost replacement stayed valid | The backup was older than that card | Cards follow from the key, so the next one's id is derived, shown and accepted |
| Repeated after `enrol`, it revoked the replacement | Of a revoked card and a valid one, it took the valid one | It prints both ids, and takes neither |

Refusing every repeat by callsign would have been simpler, but a repeat is how a failed `--out` is tried again. So
only a home that began as a restore refuses it, which the empty file `organisation/restored` records. In any other,
the reply names the replacement's id.

**Tests.** `a_mistyped_callsign_is_never_taken_for_an_id` and
`a_replacement_is_revoked_by_its_id_even_from_a_backup_that_lacks_it`.

**Cost.** A person's second lost tablet takes a second command.

**A backup from before the first revocation** is the same file whether or not a replacement was made later, so no design can
tell from it which card a callsign means. `revoke` takes the only one that it knows, and prints the command for the next. The
next card's id is accepted at once too (`a_backup_from_before_any_revocation_can_revoke_a_replacement`).

**Two more guesses after a restore** were found by a tester of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With a backup from before the first `enrol`, a repeated `revoke A1` revoked the working replacement | The register had learnt the old card's notice, but had no entry for that card, so one card fitted | The card before it is derived. If that is revoked, both ids are printed, and either is accepted |
| `revoke A1 --out FILE` said "Already revoked", and the lost replacement stayed valid | It chose the card before it read the file's notices | It reads them first |

The tests are `a_home_that_has_a_notice_but_not_its_card_…` and `revoke_reads_the_notices_of_its_file_before_it_chooses_a_card`.

Reading `--out` first made a refusal name a card that only that file's notices led to, and the command that it printed was then refused. The notices are now saved before the card is chosen
(`a_card_that_revoke_names_from_the_notices_of_its_file_can_be_revoked_without_that`).
