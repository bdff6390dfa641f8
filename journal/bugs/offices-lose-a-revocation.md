# A shared file, a full list or a spoilt label lost a revocation

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Two offices wrote one backup or file of notices at once, and it lacked one's part. A backup of over 8,192 notices dropped some. `muster notice` passed over one whose label had a wrong letter. All exited with 0.

**Cause.** The file was read and replaced under no lock. A full list was ignored. A paper is found by its label.

**Fix.** A file that has changed since it was read is merged again. A merge that does not fit is refused. A whole notice behind a spoilt label, or a label that is cut off, counts as damaged.

**Test.** `two_offices_that_write_one_backup_at_once_lose_nothing`, `a_notice_whose_label_is_spoilt_is_not_passed_over`.

**Cost.** None. Two renames within microseconds can still race: shares and sticks have no lock to rely on.
