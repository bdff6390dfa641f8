# Three words of a name rang nobody

Area: organisation. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** `ring Maria del Carmen` said `unreachable` while Maria del Carmen Lopez was in reach. So did `Lopez, Maria`, and `MEDIC1` for MEDIC-1.

**Cause.** A device answers to a fixed list of handles, which had runs of only one and two words.

**Fix.** It has every run of the first five words. The manual now says just which words ring.

**Test.** `any_run_of_a_long_name_rings_its_person`.

**Cost.** A name of four words or more has up to five more handles, each a try for every knock.

**Turned down.** A callsign without its hyphen, since `MED11` could then ring MED-1-1 while MED-11 is out of reach. And words in another order, which would cost every name more tries.
