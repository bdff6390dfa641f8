# One unreadable file stopped the peer

Area: storage. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** EIO on `calls/notices`, on its copy or on one record gave status 23, and named no file. The
manual promised mending, or `record_lost`.

**Cause.** Only wrong bytes counted as damage. A bad sector gives no bytes at all.

**Fix.** EIO, EBADMSG and EUCLEAN are damage to that file. Any other error, such as EMFILE, still stops the start,
since setting a good record aside would lose a call. It now names the file.

An unreadable list must not be handled as an empty file: with no copy beside it, that is a valid list of format 1
with nobody on it.

**Test.** `a_bad_sector_is_damage_and_a_passing_error_names_its_file`.

**Cost.** An EIO that would have passed sets the record aside, as `ID.damaged`.
