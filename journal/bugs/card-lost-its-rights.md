# A card lost its rights without a word

Area: organisation. Status: fixed.

**Found by** testers (models) who ran the office by the manual.

**How it showed.** `init` took a card that was cut after line 6, or had a wrong letter in a label, and it had no rights. Release 0.7.0 took a whole one, and saved it without them.
A deputy's QR code replaced their working card, and `init` still printed `Rights: deputy`.

**Cause.** Rights, teams and kit were papers of their own after the card, so that old releases could skip them. So nothing told a lost part from an absent one.

**Fix.** A card with any such part is one paper under one checksum. Its label reads as a later version's to old releases, which refuse it. A plain card is as it was.
Cards of 0.8.0 are still read, but not if a part lacks its neighbour, or the remains of one follow. A QR code takes what it lacks from the card that the home has, and
`init` says when a deputy needs the file.

**Tests.** `a_card_with_rights_is_taken_whole_or_not_at_all` and `a_card_of_the_last_release_is_refused_if_a_part_is_cut_or_damaged` cut and damage every letter.
`a_qr_code_takes_no_power_away_and_claims_none_that_it_lacks`.

**Cost.** A tablet must upgrade before it takes a card with rights. A card of 0.8.0 that is cut exactly between two papers is a whole lesser card, and cannot be told from one.
