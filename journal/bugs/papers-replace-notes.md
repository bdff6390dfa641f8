# `revoke --out` and `backup` replaced a file with more in it than papers

Area: transport. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A file of notes with one pasted notice lost its notes. A file with two organisations' backups lost the second
key.

**Cause.** The readers find a paper anywhere in a text and skip the rest, so such a file passed for our own.

**Fix.** A file is replaced only if its letters and digits are those of the papers that were read from it.

**Test.** `a_file_with_more_than_our_papers_is_not_replaced`.

**Cost.** A backup with a note added is refused as a target. It still restores.

**`enrol` replaced two kinds of file too**, as a later tester of the same tools found. It took a file that it could not read, such as
another organisation's card made under `sudo`, for an empty one. And it looked at `A1.png` only if there was no `A1.card`, so a photograph
beside a card was lost. It now stops at both (`enrol_replaces_no_file_that_it_cannot_read_and_no_photo_beside_a_card`). The cost: a file of
its own that cannot be read, or an image whose header is garbled, must be moved away by hand.
