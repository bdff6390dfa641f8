# One who was expelled while away was never told, once the call had closed

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** After an expulsion and a blackout, the absent member came back, stayed cut off, and was offered a regroup.

**Cause.** The trail was shown only to those whom the successor lists, and to the signers.

**Fix.** The expelled are shown it as far as their expulsion, in the closed call or in the successor. One who had hung up before that is shown nothing.

**Test.** `one_who_was_away_learns_of_an_expulsion_before_or_after_a_recovery`, in `stuck`, failed on every seed.

**Cost.** A closed call's first view is not kept. So a device that people expelled by name, and that only an earlier branch had seated, can read the lists up to its expulsion.

**With a closing on each side** it was still not told: each closing was judged alone, and the earlier one held no expulsion. A device is now shown every closing up to the first that removes it, if that is by an expulsion.
`one_who_was_away_learns_of_an_expulsion_between_two_recoveries` was marked for it.

**A limit.** Nobody can show an expulsion that is older than the steps that a record keeps.
