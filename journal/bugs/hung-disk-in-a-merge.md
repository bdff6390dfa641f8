# A member whose disk hung never got through a merge

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A minute after her call had merged she was still cut off. The winner seated her and recorded her leave every 16 s.

**Cause.** A move needs a saved seat or a failed disk. Each try had a new record, which took 15 s to count as hung, and a try lasts 15 s.

**Fix.** A branch with nothing saved goes by what the person's own has found of the disk.

**Test.** `a_member_whose_disk_hangs_moves_with_its_call`, in `stuck`, failed on every seed.

**Cost.** None. A disk that begins to hang at the merge still takes 15 s to be noticed.
