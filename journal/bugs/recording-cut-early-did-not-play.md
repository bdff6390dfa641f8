# A recording that was cut early did not play

Area: equipment. Status: fixed.

**Found by** a tester (a model), with power cuts on an ext4 image.

**How it showed.** A crash or a power cut in a transmission's first 1.5 s left a file that `opusdec` refused. No more sound was lost than promised.

**Cause.** The file got its name when it had only headers, and its first sync a second later. Any other sync on the disk made the name durable without the contents.

**Fix.** A file is begun as `.part` with its first page of sound, synced, and then named.

**Dropped.** Waiting for that sync however long it takes: a crash must lose under a second even while syncs hang. So the wait ends after 0.2 s. On a slower disk, a power cut during the rest of that one sync can still leave a file with nothing in it.

**Test.** `a_file_plays_from_the_moment_that_it_has_its_name`.

**Cost.** Up to two more syncs for each transmission. A crash during the first leaves the `.part` file.
