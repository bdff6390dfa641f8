# `revoke --out` and `backup` replaced a file with more in it than papers

**Found by** the tester of the operator's tools.

**How it showed.** A file of notes with one pasted notice lost its notes. A file with two organisations' backups lost the second
key.

**Cause.** The readers find a paper anywhere in a text and skip the rest, so such a file passed for our own.

**Fix.** A file is replaced only if its letters and digits are those of the papers that were read from it.

**Test.** `a_file_with_more_than_our_papers_is_not_replaced`.

**Cost.** A backup with a note added is refused as a target. It still restores.
