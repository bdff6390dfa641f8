# Signers who restarted before the end froze the successor

Area: membership. Status: fixed.

**Found by** a failing test, while other faults were mended.

**How it showed.** Two of three signers restarted between their signatures and the word that all had signed. With everybody present and every disk intact, the successor never had a quorum and never closed.

**Cause.** They had no record of the successor, and so counted as wiped. A majority that may have forgotten its votes cannot close a view.

**Fix.** The closed call's record shows that they had no vote to forget. So a device that holds it begins a record of the successor as soon as it sees the seat that the closing
gave it, before it can vote. The closed call's record then notes that, so that it serves only once.

Merely to claim a record in the roll is not safe: a device with no record can break a tie without saving it. To save before signing costs every closing a sync, and a full disk could then never sign.

**Tests.** `a_recovery_is_finished_though_most_signers_restart_before_they_hear_the_end` in `traps`. In the model, `the_closed_calls_record_counts_as_one_of_the_successor_but_only_once`
finds no fault with wiped disks or one old one, and finds two live calls if the record may serve twice.

**Cost.** One more small write after a closing. A copy of the closed call's record now counts as an old disk of the successor, where it counted as an empty one.
